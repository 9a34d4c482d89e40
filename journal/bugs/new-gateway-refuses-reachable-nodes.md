# A new gateway refused nodes that it could reach

**Found by** a model-run test of the fixes. It is a cost of [the fix for cloned clusters](clone-gateway-writes-to-original.md), and was never released.
The nodes could not reach the controllers, the leader changed, and a gateway restarted. It reported ready, but answered 503 to requests that an older gateway served (3 of 3 runs).

**Cause.** A leader confirmed only the nodes that had a session in its own term, and a gateway dials no others.

**Fix.** A node keeps a connection to every controller. It now begins each with its id and session id, and a controller remembers those in memory. A new leader confirms the registered processes that it knows in this way.
The original's nodes never connect to a clone's controllers, and a clone has no copy of that memory.

**Wrong guess:** that such a leader sees the same as a clone's. That holds only if it has restarted.

**What remains.** A controller that starts during the partition and then leads still cannot tell its nodes from the original of a clone. A gateway that starts under it answers 503 until the nodes reach it.
Letting the gateway dial would risk writes to another cluster. It also reported ready, as a model-run test of the fixes confirmed, so a load balancer kept using it.
It is now not ready while it may dial no node. One confirmed node is enough, because that node can relay, and because a dead node must not make every new gateway unready.

**Test.** `TestNewLeaderConfirmsOnlyTheRegisteredProcessesThatHaveConnectedToIt` fails without the fix. The script passes, also with one isolated node. `TestGatewayOfACloneDoesNotDialTheOriginal` fails without the change of readiness.

**Cost.** One small frame per connection, with the optional field `NodeFrame.process`. Earlier releases ignore a frame outside a session.
