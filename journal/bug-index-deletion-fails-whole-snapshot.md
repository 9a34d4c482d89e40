# Deleting one index fails a running snapshot of several

**Found by** a model-run test.
One of two indices was deleted during a throttled snapshot. The deletion got 200, the snapshot became `FAILED`, and a restore of the other index got 400. Expected: a refused deletion, or a restorable other index.

**Cause.** A deletion is not refused during a snapshot, and `checkPendingShards` fails the whole snapshot if a pending shard's index is deleted. Only a snapshot in the state `SUCCESS` can be restored.

**Why it is open.** No fix was tried. The failure is reported, and the other index keeps its documents.

**Test.** `tests/knownbugs/testdata/gaps/index-deletion-fails-whole-snapshot/repro.py`, which is expected to fail.
