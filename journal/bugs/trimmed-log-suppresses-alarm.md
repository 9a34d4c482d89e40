# An intact copy was replaced without an alarm once the new history was trimmed

**Found by** a model-run test of the fixes. Two of three nodes returned with old disks, wrote more than `--log-retention-size`, and restarted.
The intact third was then replaced by a new copy, with green health and no alarm. With a retention that kept those writes, it logged the alarm.

**Cause.** The primary knew the term at a `seq_no` only for its own term and from its log. Without either, a diverged copy looked like one that is merely behind.

**Fix.** `follower.resumeAfter` also searches `Summary.TermStarts`. If a term above the copy's starts at or before the copy's applied `seq_no`, the primary probes
with that start, and the copy refuses with the alarm. No format or message changes. The first analysis wrongly said that the starts were not stored.

**False alarms.** Every listed start is an entry that the primary's history has committed, also after a snapshot or a restore, and terms never decrease within a history.
So an incomplete list can only miss a conflict. A restarted restore and `accept-data-loss` unlist the other copies, and `recover-cluster` lists only those of one history.

**Still undetected**, with two old disks and a trimmed log, by the code:
- The conflicting term's start is not listed: 128 terms have followed, or 99148f8 applied it or rewrote the manifest.
- The primary's entry at that `seq_no` has a lower term than the copy's, which takes an uncommitted suffix on an old disk. The list was not used for that, because there a missing start would cause a false alarm.

**Test.** The scenario `two_old_disks_with_trimmed_log`, which has no alarm without the fix.

**Cost.** One copy of the summary for each catch-up from the log on disk.

**Outcome.** Fixed by the [term lineage](../term-lineage.md). The list is complete, and has no gaps, so a lower term proves a conflict too. A copy that was replaced before its node returned is also kept now.
The scenario `two_old_disks_with_trimmed_uncommitted_suffix` has no alarm without the fix, and `TestCopyWithLostWritesIsKeptForSalvage` runs the procedure on real processes.
