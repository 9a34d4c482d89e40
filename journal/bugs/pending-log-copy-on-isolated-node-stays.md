# A log copy that was placed on an isolated node is never replaced (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/pending-log-copy-on-isolated-node-stays/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** two rules.

- `Planner.PlanLogCopies` (`internal/core/placement/log_copies.go`) counts a log copy that was never verified as working for as long as its node is up: `case member.IsPendingLogCopy() || ...`.
  That has no timeout, and also holds for a node that is declared degraded. So the primary's repeated requests for another log copy get none.
- `Detector.isRecoveryBlocked` (`internal/core/detector/isolation.go`) ignores a shard with a failed member on a healthy node. The pending log copy is such a member. So its node is not found to be isolated,
  and the rebuild, which went to the same node, waits too.

**Steps**

1. Start three nodes with `--recovery-rate 200KiB`, store 8 MB in one shard, and add the spare nodes n4 and n5.
2. Drop the packets between n4 and the other nodes, as a wrong firewall rule on a new host would. It still reaches the controllers.
3. Kill both replicas' nodes, and write.

**Expected:** within a few seconds, a log copy on n5 releases the writes.

**Got:** writes get 503 for 99 s, which is about `--rebuild-delay` plus the complete rebuild. After 15 s, `status` still says "waits for n4 to catch up". The outage grows with the shard's size.
Under random faults, shards with two copies stopped in the same way after one node failure beside an isolated node.

**Repeated:** 3 of 3 runs.

**Control:** `--control` leaves n4 connected. The first write succeeds.

**Suggested fix:** count a pending log copy as working only on a healthy node, and only until the primary reports that it has not answered for `--failure-timeout`. Ignore pending log copies in `isRecoveryBlocked`.
