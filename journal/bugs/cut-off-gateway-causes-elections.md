# A cut-off gateway turned short pauses of the leader into elections

**Found by** [unreleased work](../fixes-from-unreleased-work.md), and reproduced on real processes by a model-run test. The leader paused eight times for 90 ms. No write was at risk.

| Elections, two runs each | Before | After |
|---|---|---|
| No partition | 0, 0 | |
| Two gateways cannot reach the nodes | 2, 1 | 0, 0 |
| They cannot reach the leader | 2, 2 | 0, 0 |

**Cause.** Followers replace a leader after 75 ms of silence while any process needs it. Such a gateway said so without end, through its suspicions or its queries for the leader.

**Fix.** A process announces that need only during the first second of a recurring suspicion, since by then a leader has refuted it. That also covers a cut-off node.
A gateway's query for the leader is no evidence; the nodes send theirs as early.

**Tests.** `TestOnlyARecentSuspicionAnnouncesTheNeedForALeader` and `TestLeaderQueryOfAGatewayIsNoEvidence` fail without the fix.

**Cost and limits.** If the leader fails while the only suspicions are older than a second, the election takes Raft's usual time. The queries of a node that cannot reach the leader still count, as do gateways of earlier releases.
