# A backoff for damage delayed the move of an only copy off a full disk (fixed)

**Found by** a model-run test of the fixes. It was a cost of [keeping primaries off a damaged node](unreadable-disk-regains-primaries.md). One node reported a corrupt table, and then the other node's disk filled.
A shard without replicas refused writes for 57 s, in 2 of 2 runs, against less than 1 s on `eb98209` or without the damage. Nothing was lost.

**Cause.** A repair could choose a target in backoff, but `findHandoffTarget` gave that node no primary until the backoff ended, after 1 to 16 minutes. The full member leaves only after the handoff.

**Fix.** The repair of a shard without replicas prefers a node that accepts primaries. If there is none, a primary on a full disk hands off to a node in backoff. The refusal then lasted less than 1 s, in one run.

An exception alone would delete the only copy in favor of one on a disk that has just corrupted data. So the old copy stays as a recovering copy until the backoff ends.
Writes from that period are only on the suspect disk, like those of its other shards without replicas.

**Test.** `TestOnlyCopyLeavesAFullDiskDespiteABackoff` in `internal/core/placement`.
