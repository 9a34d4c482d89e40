# An election ends the rebuild delay of a returning zone's remaining nodes (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/election-ends-rack-return-delay/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `Detector.restartRebuildDelaysOfRack` (`internal/core/detector/rack_return.go`) restarts the delay only in the current leadership's memory.
Each new leadership calls `Detector.InheritDowntime` (`status.go`, from `runLeadership` in `internal/controller/leadership.go`) with the whole outage, so the nodes that are still
down need a rebuild 0.8 s later. A returning zone causes such elections itself: the leader starts one whenever a controller restarts (`member.isFenced`).

**Steps**

1. Start six controllers and six nodes in three zones, with `--rebuild-delay 20s`, and create 12 shards.
2. Kill zone r3 for 23 s.
3. Start controller c3, then node n3. `status` says "a rebuild on another node starts in 19s".
4. One second later, start controller c6.

**Expected:** n6 has 20 s to start and catch up from the logs.

**Got:** 2 s after the start of n3, all copies of n6 are rebuilt on n3, which ends with 12 copies instead of 6. If the machines of a zone boot in any order,
the first nodes thus receive full transfers of the other nodes' data.

**Repeated:** 3 of 3 runs.

**Control:** `--control` starts both controllers before n3. Nothing is rebuilt (2 of 2 runs).

**Suggested fix:** derive the restart from the replicated state. For example, `stateMachine.updateDownTimes` can reset the times of a rack's nodes when the first of them becomes alive.
