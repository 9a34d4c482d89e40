# The salvage of a diverged node omits its writes to keys that both histories changed

**Found by** a model-run test of the fixes. `ba7de9f` has it too.

A node of the rejected history joined the recovered cluster, and got a new copy beside its kept one. `salvage` then wrote the followed history's document instead of the kept copy's, although that had the higher timestamp.
The import counted the line as unchanged and exited with 0, so `discard-kept-copies` would have deleted an acknowledged write. It needs controllers with old disks, which is outside the fault model.

**Cause.** `salvage` merges all copies in a directory by position, and the positions of two histories are not comparable.

**Fix.** The newest record of a key in a copy that is kept since a recovery also wins if it has the higher timestamp, as it would in an import. A copy that is only outdated gets no such
preference, because the later, lower version may be a repair.

**Test.** `TestHigherTimestampOfAKeptCopyWinsOverTheFollowedHistory`, seen to fail without the fix.

**Cost.** If the followed history has repaired a wrong timestamp that the kept copy still has, the import stores that again, as it does from the kept copy alone.

**Fix for other versions.** No rule can choose, so the file gets both writes. The first line is the one that it had before. The other history's last record follows, unless it has the same source,
a lower timestamp, or is an earlier write of the first line's history. The evidence for that is the same record in both copies, term 1, or an identical record of any key between the two positions.
The import rejects the second line with any flag, so nothing new is ever stored. A followed record with a higher internal version also gets a second line, because the import would count the kept one as superseded.

**Rejected.** Skipping the node's current copy would lose data when that copy is the one to salvage. Sending both lines would let `--replace-existing` on the whole file store the second one silently.
A second line for every difference would reject each document that a client has updated since the recovery: in a run with 3,010 such updates, only the 10 real conflicts got a second line.

**Tests.** `TestKeyThatTwoHistoriesChangedHasALineForEach` and `TestSecondSalvagedLineOfAKeyIsRejectedWithAnyOption`, both seen to fail without the fix.

**Cost and limits.** After a recovery, `salvage` reads its sorted records twice. Two histories that wrote an identical record at the same term and seq_no by coincidence are taken to be common up to there.
Without a current copy among the directories, a line with a lower version than the stored document still counts as superseded, so the runbook says to add one.
