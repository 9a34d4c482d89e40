# The status says that writes are refused while they succeed (open)

**Found by** a model-run test of the clients. Two of three nodes lost only their link to the controllers. 200 of 200 writes succeeded, but the third node's status was red, said that all shards refuse writes, and advised starting the two nodes.

**Cause.** `CollectStatus` queries only the nodes that are listed as alive, and `Observation.IsShardWritable` counts a member on any other node as not working. Such a member stays in sync and acknowledges writes if the controller cannot remove it.

**Not fixed.** No attempt was built. A fix would probe the nodes that are listed as down. But an answer to the reporting node does not show that the primary reaches that node, so the false alarm could become a missed one.
It would also add up to 1 s to each status while a node is down, and the metrics and the controller's reasons for waiting shards would have to agree with it.

**Effect.** A false alarm with wrong advice. No data is affected.
