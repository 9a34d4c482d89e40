# A snapshot that began before its retention was shortened said `SUCCESS`, and lacked half of the documents

**Found by** a model-run test of the operator's tools. The snapshot had the retention of 365 days and 5,500 of 12,000 documents. The manual's recovery from it exited with 0.

**Cause.** The settings are stored at the start, but a shard is captured only when it gets an upload slot, which can be hours later.

**Fix.** Before it completes a snapshot, the coordinator compares what is due under the current retention and watermark with what is due under the stored ones. If more is due and a shard has expired anything, the snapshot fails, and a policy takes another. Later deletions are ordinary writes, which a snapshot may contain, so the procedure now selects a snapshot by its end.

**Test.** `TestSnapshotFailsIfAShortenedRetentionHasExpiredItsDocuments`.
