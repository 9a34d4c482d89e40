# The status says that writes are refused while they succeed

**Found by** a model-run test of the clients. Two of three nodes lost only their link to the controllers. 200 of 200 writes succeeded, but the third node's status was red, said that all shards refuse writes, and advised starting the two nodes.

**Cause.** `CollectStatus` queries only the nodes that are listed as alive, and `Observation.IsShardWritable` counts a member on any other node as not working. Such a member stays in sync and acknowledges writes if the controller cannot remove it.

**Failed attempts.** Two were built and run on real processes. Both count a shard as writable if its primary reports no pending removal, which means that every member has replied since it was marked as down.
Each run cut two of three nodes from the controllers, wrote 200 documents, and then killed or paused those nodes while the index was idle. Status was read 5, 10 and 15 s later, and the next 200 writes all failed.

| Variant | Only cut off | Then killed | Then paused |
|---|---|---|---|
| Unchanged | red (wrong) | red | red, in 3 to 7 ms |
| Trust the primary | yellow | yellow (wrong) | yellow (wrong) |
| Also probe the members of those shards | yellow | red | red, in 1.0 s |

An idle primary sends nothing, so it notices a second failure only at the next write. The first attempt thus turns the false alarm into a missed one.
The second slows each status until that write, and an answer to the reporting node does not show that the primary reaches the member. In both, the controller's reason for each waiting shard still said "refuses writes", and the metrics were not changed.

Requiring a recently acknowledged write was not built, because one idle shard would keep the status red. 
**Fix.** [The primaries are asked](../shard-classification.md), and each runs the round that confirms a read. The earlier belief that this needs a change of the replication protocol was wrong.

**Test.** `TestStatusFollowsNodesThatLoseOnlyTheControllers` covers the columns "Only cut off" and "Then paused".
