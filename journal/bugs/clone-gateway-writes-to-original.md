# A gateway of a clone writes to the original cluster

**Found by** a model-run test of what [an earlier fix](cloned-cluster-loses-writes.md) left open.
A clone's controller and gateway started before the clone's nodes. A deletion through that gateway got 200 and removed the document from the original. With the clone's nodes started first, the original kept it. The test ran without TLS.

**Cause.** The clone's state has the original's cluster id and node addresses until the clone's nodes register. Gateways register no session id, so `admitPeer` admits every gateway.

**Fix.** The leader sends each gateway the incarnations of the nodes that have had no session in its term, and the gateway does not dial those.
A gateway takes the list from its first leader, and afterwards only removes from it. So an election or the loss of the majority takes no node from a running gateway.
Nodes do not ask the leader about a gateway, because every new connection would then depend on the leader.

**Tests.** `TestGatewayConfirmsOnlyNodesThatHadASessionWithOneOfItsLeaders`, which fails if the leader sends no list. `TestGatewayOfACloneDoesNotDialTheOriginal` checks the
refused dial on real processes. Without the check in the address resolver, the deletion gets 200 and the original loses the document.

**Cost and limits.** The optional field `LeaderFrame.unconfirmed_incarnations`. A gateway that starts while a node has not reached the current leader cannot dial that
node until it does, unless the node [connected to that controller earlier](new-gateway-refuses-reachable-nodes.md). A gateway or a leader of an earlier release has no such check.
