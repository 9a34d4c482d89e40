# A paused node or gateway accepted the write of a deleted user

**Found by** a model-run test of the clients and connectors. A node was paused for a second while a user was deleted, and stored that user's next write, 12 of 12 times.

**Cause.** The deletion waits at most 1 s for a node, and not at all for one that is down. That relied on a late node refusing requests, but the node noticed only a state that it was applying, not one in its socket.

**Fix.** In secure mode, a node or gateway records the time every 100 ms. After a gap of 300 ms, which a request checks for too, authentication waits for a linearizable read of the state version.

**Not chosen.** Failing the deletion would let one paused node block revocations, and would not cover gateways. Sharing the period of [a slow state](../revoked-logins.md#a-node-whose-disk-hangs) would let a pause end that of a hung disk.

**What remains.** If the control plane does not answer within 1 s, the last known users apply, as on any cut-off process. Nothing waits for a gateway or a node that is listed as down,
so a pause below 300 ms can delay the change there. The first version of the test met that, because it paused a node again before it was live.

**Test.** `TestDeletedUserIsRefusedAfterAPause` fails without the fix. Pauses of up to 12 s with default flags gave 401 too.

**Cost.** Ten timer events per second. After a pause, requests wait for one round trip to the leader, or 1 s without one, and 2 s at most.
