# Gateways that did not reach the leader delayed its verdict on failed nodes

**Found by** a model-run test of the fixes. With four gateways cut off from the leader, four of six paused nodes were declared down after 5.9 s instead of 2.4 s, and after a needless election. The delay was never released.

**Cause.** A gateway without a gateway certificate counted as a node that asks another controller for a leader. That made a transfer pending, for which the leader now waits.

**Fix.** A controller counts no query of a process whose id is that of a gateway.

**Test.** `TestGatewayIsNoSearchingNode`.

**Cost.** None.
