# Restarted controllers waited for an entry that its only holder could not send

**Found by** a model-run record under faults, in which the control plane had no leader for 43 s, until the packet loss ended. It also shows at `99148f8`. Nothing was lost.
The leader's packets above 1,000 bytes were dropped, it appended a large entry, and the other four controllers restarted. They elected no leader in 30 s.

**Cause.** A restarted controller votes only for a log as new as the newest reported. Later rounds can lower that bound, but the old leader's small answer was part of each, while its append never arrived.

**Fix.** A controller that has not caught up after 8 s drops the answers that sustain its bound, in alternate periods of 8 s. The machine's rules are unchanged: to it, this is message loss,
which its model covers. The bound falls only if *k* other controllers answer. The script now has a leader 8 s after the restarts. `status` names the controllers that have the awaited entries.

**Rejected.** Taking the lowest *k* answers at once is as safe with one old disk, but would lose an entry that a reachable holder can still save from two.
Dropping the answers for good could hide the only report that names newer voters.

**Limit.** With three controllers, two that restart keep waiting for the third. Each needs both peers' answers, since it may have acknowledged the entry before it got an old disk.

**Tests.** `TestRestartedControllersElectALeaderWithoutAnUnavailableEntry` runs the scenario, but can pass without the fix if a round happens to miss the old leader's answer.
`TestTwoOfThreeRestartedControllersKeepWaitingForAnUnavailableEntry` always fails without it. It checks the dropped answers, the limit and the status.

**Cost.** Outside the fault model, with two old disks among five, a holder that cannot replicate for 8 s now counts as stopped.
