# A write that creates its index gives up after 5 s, whatever its timeout (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/first-write-gives-up-after-five-seconds/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `RefreshState` (`internal/httpapi/catalog/catalog.go`) and `ConfirmIndexList` (`execution.go`) make one attempt of at most
`refreshTimeout`, 5 s, and `fetchIndex` (`lookup.go`) returns their error. That is below the default `timeout` of 8 s too.

### Steps

1. Pause all controllers for 8 s.
2. Meanwhile send a write with `timeout=60s` to a missing index, such as the first scan of a new day.

**Expected.** 201, after the controllers have resumed.

**Got.** 503 `cluster_manager_not_discovered_exception` after 5.0 s.

**Repeated.** 3 of 3 runs.

**Control.** `--control` pauses the controllers for 2 s. The write gets 201: 0 of 2.

**Suggested fix.** Repeat both checks until the caller's deadline.
