# Status omits a kept copy whose id the followed history has issued too

**Found by** a model-run test of the fixes. It is open, and needs controllers with old disks, which is outside the fault model.

Two diverged histories each rebuilt a copy under the same id. After `recover-cluster`, `status` did not name the rejected one's node among those with kept copies. `recover-cluster` does name the node,
the copy stays on its disk, and `salvage` [reads it correctly](bug-salvage-confuses-equal-copy-ids.md). From reading the code, `discard-kept-copies` does not delete it while the id is listed.

**Cause.** `Shard.IsCopyKept` and `shardCopy.isListed` look a copy up by its id alone. Such a copy never serves, because a primary also needs its node's incarnation.

**Not fixed.** Both must change together: with only `isListed` corrected, the node would delete the copy. That changes when nodes delete data, and there was no time to test it. No attempt was made.
