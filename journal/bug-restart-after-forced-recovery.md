# A crash at the end of recover-cluster --accept-data-loss leaves a shard without a primary

**Found by** a model-run test of what [an earlier fix](bug-restart-after-recovery.md) left open.
One node was lost and another was behind. The primary was killed as the recovery ended, and restarted. The shard was still unavailable after 15 s, and `status` wrongly said "a promotion waits for its Raft entry". The advised `accept-data-loss` returned all 5,000 documents. With the kill 6 s later, the shard needed no operator.

**Cause.** With a copy missing, a member that is behind is not marked as once verified. The promotion of a restarted primary needs two such members.

**Why it is open.** That member may lack committed entries, so it cannot prove that the primary's disk is current. A correction of the message was not tried.

**Test.** `tests/knownbugs/testdata/gaps/restart-after-forced-recovery/repro.py`, which is expected to fail.
