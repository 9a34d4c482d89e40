# `recover-cluster` dropped the unmarked writes of a later term without asking

**Found by** a model-run test with random scripts of old disks and recoveries in the simulator: 21 of 12,000 showed it. It was then reproduced on real processes.

**Trigger.** Two nodes return with old disks, and start a term without a write that the third copy has marked as committed. They acknowledge their first write of that term, and crash before they mark it. The controllers then lose their disks.

**Effect.** `recover-cluster` exited 0 without `--accept-data-loss`, and that acknowledged write was missing. The two nodes deleted their copies, and kept the write only in their quarantines.

**Cause.** Of diverged copies, the recovery prefers the one that loses the fewest marked writes, here the third. `isProvenUncommitted` then took the other copies' write as never committed, because no unverified term had followed it.
That proof assumes that a later primary has replaced the write, but the chosen log ended in an earlier term. The simulator's check covered only writes that an unverified term had followed.

**Fix.** The proof requires the chosen log to end in a later term than the copy's. The command now names both copies, and keeps them. Within the fault model it always chooses the highest log, so it names nothing new there.

**Not chosen.** Counting unmarked writes in the ranking would prefer writes that may never have been acknowledged to those that were.

**Tests.** `TestRecoveryReportsUnmarkedWritesOfALaterTermThanThePrimaryHas` and the scenario `recovery_names_unmarked_write_of_later_term` fail without the fix. A mutation removes the condition.
