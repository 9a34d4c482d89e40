# A deposed backup coordinator fails a healthy snapshot

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/backup/coordinator.go` `checkPendingShards` measures 5 min against a cluster state that no longer updates. `endTask` writes the failed result to the repository before it contacts the control plane.

**Steps:** During a rate-limited snapshot, kill the node of a shard without replicas. While that shard is red, cut the coordinator off from the controller. Restart the node; health is green within seconds. The script needs 6 minutes, `unshare -n` and `nft`.

**Expected:** SUCCESS.

**Got:** FAILED after 5 min: `shard 0 of index [scans] has had no primary for 5m0s`, with green health.

**Repeated:** 2 of 2.

**Control:** The same partition after the shard is green gives SUCCESS; exit 0.

**Open.** A node without a leader now [polls its peers](bug-cut-off-process-serves-deleted-user.md), so the first case passes. The cause remains for a coordinator that reaches only the repository, which is what the script now does. `tests/knownbugs/testdata/backup/stale-coordinator-fails-snapshot/repro.py` is expected to fail.
