# A zeroed last batch was not detected if log.synced was lost too

**Found by** a model-run test of what [an earlier fix](last-log-batch.md) left open.
After a crash, the last batch of the log was zeroed and `log.synced` deleted. An index without replicas was green with 10 of 110 acknowledged documents.

**Cause.** Without the marker every visible defect counts as damage. But segments were filled with zeros, so a zeroed batch looked like unused space.

**Fix.** Segments are filled with 0xFF. If the marker is missing or has an invalid slot, a zero sector after the last batch is damage. The rule starts with `format_version` 4, because earlier releases fill with zeros. They read the new files unchanged.

**Not chosen.** Counting every missing marker as damage would stop an index without replicas although its log is intact.

**What remains.** If the marker is lost and the batch's blocks return to their earlier content, the files equal those of a node that never got the batch. That is the one old disk of the fault model.

**Tests.** Two new cases of `TestDefectInLastSyncedBatchIsDamage` fail without the fix. `TestLostMarkerAloneIsNoDamage` covers the intact log. The disk faults of tests and of chaos now skip the filler as they skipped zeros.

**Cost.** None in normal operation. A recycled segment can hold a zero sector from its earlier use. If that follows the last batch when the marker is lost, intact copies count as damaged.
