# Deleting one index fails a running snapshot of several

**Found by** a model-run test.
One of two indices was deleted during a throttled snapshot. The deletion got 200, the snapshot became `FAILED`, and a restore of the other index got 400. Expected: a refused deletion, or a restorable other index.

**Cause.** A deletion is not refused during a snapshot, and `checkPendingShards` fails the whole snapshot if a pending shard's index is deleted. Only a snapshot in the state `SUCCESS` can be restored.

**Fix.** From cluster version 4, the coordinator leaves out an index that is deleted while it has pending shards, and records it in the result's `OmittedIndexUUIDs`. Reading the records removes it from the snapshot's indices, so restores, policies and cleanups need no change. A snapshot that would have no index left still fails.

**Rejected.** Refusing the deletion, as OpenSearch does, would break programs that delete old indices at night, and would block an erasure for hours. A restorable `FAILED` snapshot would need new rules in the cleanup.

**Test.** `TestSnapshotOmitsADeletedIndex`. `TestFailedSnapshotIsAProblem` relied on the bug, and now snapshots only the deleted index.

**Cost.** A new member of the result record. `99148f8` ignores it: there, a restore must name the other indices, and a cleanup keeps the omitted index's files and reports a missing manifest.
