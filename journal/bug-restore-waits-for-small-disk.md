# A restore stays red on one node's small disk

**Found by** a model-run test of the operator's tools, as a lead. A model-run test of the fixes repeated it. It is open, and no regression.

**Trigger.** A shard of 40 MB is restored with two replicas and `min_in_sync_copies` 2. One of the three nodes has room for 27 MB.

**Effect.** The shard still refuses every request after 60 s, with `--rebuild-delay` 5 s, although two nodes have room for it. `status` names the node and both sizes. Nothing is lost.

**Cause.** A shard's restore ends only when every member has loaded it. `restoreCopy` excludes a member only if it [cannot read the manifest](bug-restore-waits-for-one-node.md). After `ReserveSpace` has failed, it reports the error and tries again a minute later.

**Repeated:** 3 of 3; with a large enough disk, the index serves within seconds.

**Not fixed.** No fix was attempted. The same exclusion could serve, but it must first learn that the other members have the space. Otherwise a snapshot that fits nowhere would exclude copies instead of showing its error.

**Script.** `restore-waits-for-small-disk` in `tests/knownbugs`.
