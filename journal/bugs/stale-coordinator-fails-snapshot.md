# A deposed backup coordinator fails a healthy snapshot

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/backup/coordinator.go` `checkPendingShards` measures 5 min against a cluster state that no longer updates. `endTask` writes the failed result to the repository before it contacts the control plane.

**Steps:** During a rate-limited snapshot, kill the node of a shard without replicas. While that shard is red, cut the coordinator off from the controller. Restart the node; health is green within seconds. The script needs 6 minutes, `unshare -n` and `nft`.

**Expected:** SUCCESS.

**Got:** FAILED after 5 min: `shard 0 of index [scans] has had no primary for 5m0s`, with green health.

**Repeated:** 2 of 2.

**Control:** The same partition after the shard is green gives SUCCESS; exit 0.

**Fix.** Before a node stores a failure, it waits for a barrier of the control plane, and checks its role and the pending shards again in that state. If the barrier took over 10 s, the node was disconnected, and repeats its job instead.

**Earlier attempt.** [Polling peers for the state](cut-off-process-serves-deleted-user.md) helped only a coordinator that reaches another node.

**Elsewhere.** A deposed primary stored its failure in the same way, after five minutes without its in-sync copies.

**Test.** `TestDisconnectedNodeStoresNoFailure`.

**Cost.** While the control plane has no leader, a failing snapshot stays `IN_PROGRESS`.
