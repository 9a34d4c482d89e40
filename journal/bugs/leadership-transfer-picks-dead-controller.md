# `remove-controller` of the leader never succeeds in an idle cluster while a follower is down (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/leadership-transfer-picks-dead-controller/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `Controller.TransferLeadership` in `internal/controller/controller.go` lets the Raft library choose the successor, which is the first follower with the highest
next index. Without writes no Raft entry follows a follower's crash, so the dead follower still ties, and is chosen at every attempt.

**Steps**

1. Start five controllers and three nodes, and send no writes.
2. Kill the first follower in the order of names.
3. Run `syncset remove-controller LEADER`.

**Expected:** the leadership moves to a running voter, and the removal succeeds. Three of the four remaining voters run.

**Got:** the command fails after its timeout of one minute with "context deadline exceeded". Every second, the leader logs
"leadership was not transferred ... failed to make TimeoutNow RPC to c2 ... connection refused".

**Repeated:** 3 of 3 runs.

**Control:** `--control` kills no follower. The removal succeeds (1 of 1).

**Suggested fix:** choose the successor from `probeMembers` with `canLead`, and call `LeadershipTransferToServer`, as the other three transfers do.
