# A rebuild preferred the primary's rack to a slow node

**Found by** [a test of two slow copies](../tests/control-plane-churn.md). One rack is down, and the second loses a node while its other nodes are slow. Nothing is lost unless the third rack's disks are lost too.

**Cause.** The log copy went to the slow node, because its rack comes first. `findRepairTarget` considered a slow node only if no other could take the copy, so the rebuild went to the primary's rack.
Its completion released the log copy. Writes were then acknowledged in one rack until `--rebuild-delay` had passed.

**Fix.** If a shard lacks a copy and its working members are in one rack, a slow node in another rack precedes a fast one in that rack. The cost is that writes wait for the slow node, as they did for its log copy.

**Not chosen.** We had expected to need a second rebuild on a fast node, in case the slow copy never caught up. But writes wait for the log copy on the slow node, so they cannot outrun it.
A node whose disk hangs or is full takes no copy, and a rebuild that has started there is replaced after `--rebuild-delay`. That replacement is still in the primary's rack, as is a copy that does not fit on the slow node.

| Shards with all members in one rack | Before | After |
|---|---|---|
| Six real nodes, 10, 20 and 30 s after the failure, with syncs of 200 ms | 6 of 12 | 0 |
| Nine simulated nodes, every 12 s for 72 s, with syncs of 500 ms | 6 or 12 for the first 48 s | 0 |

The simulator ran 24 variants: syncs of 30, 200 and 500 ms, one or two slow nodes, a rebuild delay of 2 or 60 s, and with or without a trimmed log. None had a shard in one rack or a log copy at those times.
With syncs of 500 ms, near the failure timeout, the shards' configurations keep changing, 3 to 4 times a second in all. The old code has that rate too once its copies are on the slow node. We did not look for the cause.

**Tests.** `TestUrgentRebuildPrefersASlowNodeToTheRackOfThePrimary` and the simulator's `TestRebuildPrefersASlowNodeToTheRackOfThePrimary` fail without the fix. The second also requires an unchanged cluster state for 30 s.
`TestRebuildLeavesASlowNodeWhoseDiskHangs` covers the replacement.
