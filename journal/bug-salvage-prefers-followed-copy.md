# The salvage of a diverged node omits its writes to keys that both histories changed

**Found by** a model-run test of the fixes. It is fixed for documents with timestamps as versions, and open for the others. `ba7de9f` has it too, but the runbook now says to let the node join first.

A node of the rejected history joined the recovered cluster, and got a new copy beside its kept one. `salvage` then wrote the followed history's document instead of the kept copy's, although that had the higher timestamp.
The import counted the line as unchanged and exited with 0, so `discard-kept-copies` would have deleted an acknowledged write. It needs controllers with old disks, which is outside the fault model.

**Cause.** `salvage` merges all copies in a directory by position, and the positions of two histories are not comparable.

**Fix.** The newest record of a key in a copy that is kept since a recovery also wins if it has the higher timestamp, as it would in an import. A copy that is only outdated gets no such
preference, because the later, lower version may be a repair.

**Test.** `TestHigherTimestampOfAKeptCopyWinsOverTheFollowedHistory`, seen to fail without the fix.

**Cost.** If the followed history has repaired a wrong timestamp that the kept copy still has, the import stores that again, as it does from the kept copy alone.

**Open.** With other versions, the record with the higher position is still written. If that is the followed history's, the import keeps the same document as it would otherwise, but lists no conflict.
To see the other write, also salvage the node before it joins, and compare the files.

**Rejected.** Skipping the node's current copy would lose data when that copy is the one to salvage, and an old kept copy was never discarded. Two lines per key would make the import's result depend on their order.

**Test.** `tests/knownbugs/testdata/gaps/salvage-prefers-followed-copy/repro.py` is expected to fail.
