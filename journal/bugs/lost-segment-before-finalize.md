# A lost segment went unnoticed at cluster version 2

**Found by** a model-run test of the known issues. After an upgrade from `4e7be89` without `finalize-upgrade`, a node that had lost its newest segment was green with 1,860 of 6,000 documents.

**Cause.** `log.range` exists only from version 3 on. `4e7be89` trims without updating it, so after a rollback [a trim would look like a loss](../log-loss-and-erasure.md).

**Fix.** [The sync marker](last-log-batch.md) has the range at every version, and a rollback is now detected. While there is no `log.range`, the log keeps an empty index file of
generation 0. Earlier releases remove it durably at their start, as older than every segment, and before they trim anything. The marker's range counts only if that file exists.

**What remains.** Segments that an earlier release wrote are covered from the first start of this one. At version 2, losing the empty file together with a segment looks like a rollback.

**Test.** `TestLostSegmentWithoutRangeFileIsDamageExceptAfterRollback`, which I saw fail without the fix.

**Cost.** At version 2 the marker has no second file, so its loss damages the node's copies.
