# A crash right after a node's start made its intact directory count as outdated

**Found by** a model-run test of the fixes. [The check for outdated directories](leftover-serves-while-node-is-down.md) caused it.
A node restarted on a slow disk, an index without replicas was created, and the node crashed before it had saved its first state. All of its shards without replicas then waited for `accept-data-loss`,
also those of older indices. 87 of 300 documents were unreadable. A random run of kills, creations and recoveries hit it without a slow disk, when a new leader still took a killed node for up.

**Cause.** An initial placement verifies a member under its node's current incarnation, which the node may not have saved. The check took that verification as proof that another directory had served.

**Fix.** The leader places a sole member only once the node's heartbeat reports a state with its current incarnation. The state machine cannot tell the two cases apart afterwards, so the placement must wait.

**Elsewhere.** Promotions and additions follow a reply under the saved incarnation, and a recovery uses a promotion for a sole member. `accept-data-loss` does not wait, so such a crash right after it needs the command again.

**Test.** `TestSoleMemberIsPlacedOnlyAfterItsNodeHasSavedItsIncarnation`, seen to fail without the fix.

**Cost.** After a node's start or an election, such a shard waits for one heartbeat. If the node's disk hangs, it waits until the node counts as stalled, and then goes elsewhere.
