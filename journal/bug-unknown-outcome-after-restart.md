# New writes get 500 after 0.1 s following a restart of the whole cluster

**Found by** a model-run test of earlier leads, on `99148f8`.

**Cause** (from reading the code): The first node to register forwards to the other nodes' previous incarnations. `internal/core/replication/write.go` `HandleAttempt` answers `AttemptInDoubt`, and the new primary's history does not reach that `config_version` (`history.go` `isCompleteFor`, `evaluation.go` `admitRetry`).

**Steps:** Stop all processes with SIGTERM, and start them. Send each node a `_bulk?timeout=30s` of 100 creates as soon as it stops answering 503.

**Expected:** 201 for every item.

**Got:** On one node, 63 to 71 of 100 items get 500 `write_outcome_unknown_exception` after about 0.1 s. None of them is stored.

**Repeated:** SIGTERM: 3 of 3, each at the first attempt. `--sigkill --flush`: 1 of 1. `--sigkill` without a flush: 0 of 1 attempt.

**Control:** Sent after the cluster is healthy: no 500 in 8 attempts.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/leads/unknown-outcome-after-restart/repro.py` is expected to fail.
