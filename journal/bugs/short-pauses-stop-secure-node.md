# Short pauses stopped a secure node that had no control plane

**Found by** a model-run test of the fixes. [The fix for paused nodes](paused-node-serves-deleted-user.md) caused it. Without controllers, and with a pause of 0.35 s every 1.35 s,
6 of 42 writes with `timeout=1s` succeeded. Before that fix, all 1,893 did.

**Cause.** After every pause, authentication waited 1 to 2 s for a leader's answer, also in a process that had long had no leader.

**Fix.** A process that has had no leader for its last second of running time does not wait after a pause below 1 s. It is cut off, so it gets changes of users from other nodes.

**Not chosen.** Skipping the wait whenever there is no leader would also skip it during a failover, and after a pause that has ended the session.

**Elsewhere.** A slow state waits in the same way, but needs a control plane or another node to supply states.

**Test.** `TestOnlyACutOffProcessSkipsTheConfirmationOfAShortPause` fails without the fix.

**What remains.** A longer pause, or one in the first second of an outage, still delays requests by up to 2 s.
