# Writes stop for over 2 s when the two lost nodes are part of a majority of the nodes (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/two-racks-exceed-two-seconds/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `checkMassSilence` (`internal/core/detector/sessions.go`) extends the grace period for three failure timeouts, and then for another half:
2.1 s. It does so even though the nodes' connections were reset, and the surviving nodes report the same failures.

### Steps

1. Start six nodes in three racks, and three controllers. Write to one shard through a gateway.
2. Kill the nodes of the two racks that have its replicas. All controllers keep running.

**Expected.** The next write is acknowledged within 2 s.

**Got.** It takes 2.1 to 2.25 s.

**Repeated.** 3 of 3 runs.

**Control.** `--control` kills only the two replicas' nodes. The stall is 0.05 s: 0 of 2.

**Suggested fix.** End the wait early if the silent nodes' sessions were closed, live nodes report them too, and no other controller hears them.
Or shorten the wait so that the failover fits into 2 s.
