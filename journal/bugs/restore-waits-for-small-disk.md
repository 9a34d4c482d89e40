# A restore stayed red on one node's small disk

**Found by** a model-run test of the operator's tools, as a lead. A model-run test of the fixes repeated it.

**Trigger.** A shard of 40 MB is restored with two replicas and `min_in_sync_copies` 2. One of the three nodes has room for 27 MB.

**Effect.** The shard still refused every request after 60 s, although two nodes had room for it. `status` named the node and both sizes. Nothing was lost.

**Cause.** A shard's restore ends only when every member has loaded it. `restoreCopy` excluded a member only if it [could not read the manifest](restore-waits-for-one-node.md).

**Fix.** From cluster version 4, a copy whose `ReserveSpace` keeps failing takes the same exclusion or replacement. A node now confirms that it can load a copy only if the copy has its data,
has reserved its space, or fits. A snapshot that fits nowhere therefore excludes no copy, and shows its error as before. The script's index serves after about 15 s.

**Not chosen.** Counting staged tables in that check would read them all, and conflicts with a running download. So a restarted node with little space can refuse although its copy would fit.

**Tests.** `TestCopyWithoutSpaceIsExcludedOnlyIfOtherNodesCanLoadIt`, `TestManifestCheckRequiresSpace`.

**Cost.** A new field in the request between nodes.
