# A leader whose large packets were dropped stayed the leader

**Found by** a model-run test of the core. With packets above 1,400 bytes dropped at the leader, restarted nodes got no seals, and 200 of 200 shards stayed red.

**Cause.** Registrations and heartbeats are small, so the nodes counted as connected. Each replaced its silent session every 1.6 s, with the same leader. No large entry was proposed, so no commit stalled either.

**Fix.** If most connected nodes have opened four sessions in a row with one incarnation, each within 3 s of the last, the leader hands over to another voter.

**Tests.** `TestLeaderWhoseLargeFramesReachNoNodeIsReplaced` and `TestOnlyRepeatedReconnectsOfMostNodesAreAStall`.

**Cost and limits.** If the fault is on the nodes' side, each controller hands over once in 2 minutes without effect. A stall of only a minority of the nodes, or only of gateways, causes no transfer.
