# Unlisting a few thousand copies blocks the event loop for seconds, and healthy nodes are declared stalled (open)

**Found by** a model-run test. `tests/knownbugs/testdata/load/unlisted-copies-block-event-loop/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `CopyManager.HandleLineageCheck` in `internal/core/replication/unlisted_copies.go` calls `dropObsoleteCopies` for each reply. That visits every copy
of the node, and for each unlisted one `shardCopy.awaitsLivenessCheck` (`liveness_check.go`) searches the slice `livenessCheck` linearly. The replies for N unlisted copies
arrive together, so one iteration costs about N³/3 steps: about 2 s for 1,500 copies. `storage.getHealth` reports a blocked event loop as a stalled disk.

**Steps.**
1. Start three nodes. Create `archive` with 9,000 shards and a few documents in each, and `scans` with 3 shards.
2. Write to `scans` through every node.
3. Send `PUT /archive/_settings {"number_of_replicas": 1}`.

**Expected.** The writes to `scans` do not notice it.

**Got.** They stop for 10 to 31 s, some fail, and the leader logs `declared a node degraded ... cause="has a stalled disk"` for all three nodes, whose data is on tmpfs.
`SHARD_COUNT=6000` shows it too.

A second trigger needs only the brief's 3,000 shards: six nodes under load lose two racks for 10 s, so the survivors take log copies and new copies. When the racks return, those are unlisted.
In three of three runs, survivors got the verdict `has a stalled disk` within 4 s of the return. In two, they were declared down, and writes stopped for up to 5 s.
A CPU profile of a survivor had 1.7 s in `HandleLineageCheck`.

**Repeated.** 4 of 4 runs, one of them with 6,000 shards. A build that skips `dropObsoleteCopies` while the copy awaits its liveness check passes, with 0.1 s.

**Control.** `--control` sets the unchanged replica count: the longest write takes under 0.1 s, and no node gets a verdict.

**Suggested fix.** Keep the pending check as a field of the copy. In `HandleLineageCheck`, drop only that copy, or set a flag and call `dropObsoleteCopies` once per iteration.
`storage.handleAppliedState` is quadratic too, because `Log.UnpinReaders` visits all pins for each member of each changed shard (0.7 s in the same profile).
