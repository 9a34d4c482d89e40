# One node's restart gives the writes in flight an early 500 while a shard has a log copy (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/survivor-restart-gives-early-500/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** A restarted copy with a flushed engine has `completeSince = 0` (`newRequestHistory`, `internal/core/replication/history.go`). As the only
complete copy it is promoted without importing a history, and `markVerified` sets `completeSince` to the new `config_version`. So `isCompleteFor`
is false for every earlier attempt, although the copy's own log, and the log copy's, have every entry since `log_start`.

### Steps

1. Store a shard whose rebuild takes minutes, and write to it through a gateway with `timeout=30s`.
2. Cut off both replicas' nodes. The shard continues with a log copy.
3. Pause the primary's node for 50 ms, so that attempts are in flight. Kill it, and start it again.

**Expected.** The writes are retried, and get 201.

**Got.** Each write that the shard has not logged gets 500 `write_outcome_unknown_exception` after about 200 ms: 20 to 24 in three restarts.

**Repeated.** 3 of 3 runs.

**Control.** `--control` resumes the paused node instead of killing it: 0 of 2.

**Suggested fix.** Store with each flush a `config_version` that follows the flushed entries, and start `completeSince` there. That would also end
most early 500s after a restart of all copies.
