# A lost log segment emptied a copy that had just moved

**Found by** a model-run test of replication. A shard without replicas moved to a node in 0.15 s while that node was flushing. After a crash and the loss of the log segment, both acknowledged documents answered 404.

**Cause.** A small shard catches up from the log, so no installation writes the catalog, and the saved state was up to 1.5 s old. Only the log named the copy.

**Fix and test.** Those of [the copy of a new index](lost-segment-empties-new-index.md). The reads now get 503, in 5 of 5 attempts.
