# `_forcemerge` reported an erasure while `engine/corrupt` kept the document

**Found by** a model-run test of the operator's tools. After a conversion from version 1 with one corrupt table, a deleted document of a healthy index stayed on disk after `"failed":0`.

**Cause.** The copies of version 1 share their tables, so all of them are quarantined until no copy on the node is damaged. The erasure did not look at that directory.

**Fix.** The erasure fails for a node that has the directory, and names it and the remedies, as it does for a kept copy.

**Not chosen.** Deleting or rewriting the tables could destroy the only remains of an unreplicated shard, on a request for another index.

**Elsewhere.** Nothing else writes to that directory. Dropped, unlisted and kept copies already delay or fail the erasure.

**Test.** `TestUnconvertedCopyCanBeSalvagedUntilItIsDropped` fails without the fix.

**Cost.** Until the damaged copies are rebuilt or the directory is deleted, every `_forcemerge` reports a failure for that node. The merge itself still runs.
