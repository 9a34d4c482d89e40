# With tens of thousands of shards, one node's restart stops the control plane for minutes, and the nodes exceed their memory budget (open)

**Found by** a model-run test. `tests/knownbugs/testdata/load/returning-node-stalls-leader/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** Two costs are quadratic in the N copies of the returning node.
1. On the leader, `shardEntry.addContribution(-1)` in `internal/core/placement/load.go` removes the shard from `nodeEntry.receivedShards` with `slices.DeleteFunc`. `Planner.SetDiskReport` (`space.go`)
   calls it for each primary of the reporting node, and every node reports once a second. That is N² steps per second under `leadership.mutex`, and 94% of a profile at N = 40,000.
   Heartbeats, barriers and admin requests then queue in TCP behind older disk reports.
2. On the other nodes, `storage.handleAppliedState` in `internal/node/catch_up.go` calls `Log.UnpinReaders` for each member of each changed shard, and each call visits all pins. It blocks the goroutine that reads the leader's frames.

Meanwhile each primary repeats its addition every 100 ms (`primary.updateMembership`), into a queue of 1,024 frames that has no limit in bytes (`session.sendFrame` in `internal/controller/client/session.go`). That is the probable cause of the memory.

**Steps.**
1. Start three nodes with `--memory-budget=2GiB`, and create 80,000 empty shards. No client writes.
2. Kill `n2`, and start it again after a few seconds.
3. Wait for green health, and create a small index.

**Expected.** The copies are back in seconds, since they have missed at most a no-op.

**Got.** No copy is added for a minute, and the cluster stays yellow for about 100 s or more. Creating an index gets 503, `status` says that healthy nodes do not answer, and a survivor reaches up to 2,643 MiB.
On busy cores, 40,000 shards sufficed: no copy was added in 90 s, and the two idle survivors grew to 2,563 and 2,291 MiB with a budget of 1 GiB.
With 60,000 shards, a brief verdict during the creation of the indices started the same state, without any restart. With 50,000 shards on idle cores, the recovery took 30 s.

**Repeated.** 4 of 4 runs with 80,000 shards.

**Control.** `--control` does the same restart with 10,000 shards. The cluster is green within seconds.

**Suggested fix.** Make `receivedShards` a set, and end the pins of all changed shards in one pass. With both changes the cluster is green after 5 s, although an index creation directly afterwards still gets 503. With the first alone the script fails.
On the node, keep only the latest change per shard and the latest disk report in the session's queue.
