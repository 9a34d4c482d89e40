# A leader with a slow disk handed over to a controller that no node reached

**Found by** a model-run test of the fixes. It is a regression of [the handover from a slow disk](slow-leader-disk-delays-failover.md), and was never released.
The nodes reached only the leader, whose syncs then took 300 ms. It handed over, and its successor declared all nodes down. After a primary's crash, a write got 503 after 20 s. `ba7de9f` failed over in 1.2 s.

**Cause.** The handover compared only the disks. It relied on the successor to hand the leadership back, but [the slow controller lost each of those elections](slow-controller-cannot-take-over.md).

**Fix.** A node repeats `NodeFrame.process` every second on its connections to the followers, and each controller reports how many nodes it has heard within 2 s.
The successor must have heard as many nodes as the leader does. The write then took 1.2 s, also if the partition and the slow disk began together.

**Not chosen.** Counting open connections, because a partition leaves idle ones open until TCP's keepalive fails.

**Elsewhere.** A stopping leader also ignores which controller the nodes reach, but it cannot stay.

**Test.** `TestLeaderWithSlowDiskHandsOverOnlyToAControllerThatTheNodesReach` fails without the fix.

**Cost.** One small frame per second, node and follower, and a field in `ControllerStatus`. The handover needs cluster version 4, because an earlier leader could take a repeated frame for a heartbeat.
A slow leader stays if one of its nodes reaches no fast controller.

## A new leader did the same

**Found by** `TestControllerWithSlowDiskTakesOverIfTheNodesReachNoOther`, which failed in 2 of 12 runs while its process was paused repeatedly.
The slow controller took over because the node reached no other, and handed the leadership back within 20 ms.

**Cause.** A new leader compares the disks at once, often before any node has opened a session. Every successor has heard as many as zero nodes.

**Fix.** The nodes that have asked this controller for a leader within a second count too. `TestLeaderWithSlowDiskWaitsForTheNodesThatAskOnlyIt` fails without that.
