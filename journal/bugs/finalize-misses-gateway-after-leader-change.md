# finalize-upgrade missed a serving gateway that had no session with the leader

**Found by** a model-run test of the upgrade, and reproduced on real processes. A gateway of `99148f8` could not reach the controllers, and the leader restarted. The finalization
succeeded, although the manual says that it is refused. The gateway had served through the nodes until then, and afterwards answered writes with 500 and reads with 503. No answer was wrong.
Without the cut, nine restarts of controllers never hid the gateway.

**Cause.** The leader knew gateways only by their sessions with itself.

**Fix.** A node's heartbeat names the host of one connected gateway with an earlier wire version. The leader waits for a heartbeat of every live node, and refuses while one names a host.

**Rejected.** A delay after an election does not outlast a partition. A record per gateway would need a command to remove it, and a leader of the previous release would not write it.

**Limit.** A gateway without a connection to the leader or a live node cannot be told from a stopped one. It exits when it returns. `syncset status` lists only the gateways with a session,
so it can suggest a finalization that is then refused.

**Test.** `TestFinalizationIsRefusedForAGatewayThatOnlyNodesKnow`, which I saw fail without the nodes' reports.

**Cost.** An optional field in `NodeHealth`, which earlier releases ignore, and one pass over a node's peers per heartbeat until the finalization. If an old gateway's host loses power,
the finalization is refused until the nodes' TCP keepalive, [after about a minute](lost-gateway-host-delays-finalize.md), ends those connections.
