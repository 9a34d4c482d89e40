# Unlisted copies took the space of their own replacements

**Found by** [a model-run test](../tests/full-disks-in-a-mixed-cluster.md). After a full disk during an upgrade, 10 of 12 shards kept two copies, although the node had space for seven. No write was lost.

**Cause.** The node deleted an unlisted copy of a degraded shard only if its replacement exceeded the available space. The leader also requires the headroom, so between the two limits neither acted.

**Fix.** The node now subtracts the headroom too. The conditions that protect the data are unchanged: two verified members on live nodes, the liveness check, no kept copy and no lost writes.

**Cost.** On a nearly full disk, an outdated copy is deleted a little earlier, so its replacement cannot link its tables.

**Test.** `TestUnlistedCopiesAreDeletedIfTheirReplacementsLackHeadroom`, which needs root, fails without the fix.
