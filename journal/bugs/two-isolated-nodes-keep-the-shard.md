# With two isolated nodes, the leader removes a shard's only healthy copy, and the shard stays unavailable (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/two-isolated-nodes-keep-the-shard/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** there are two paths to an `in_sync` that has only the two isolated nodes.

- The healthy primary asks to remove both replicas. `Detector.evaluateRemovalRequests` (`internal/core/detector/isolation.go`) declares it degraded on that evidence alone, although it reaches
  all other nodes. The promotion then drops it from `in_sync` (`promoter.excludeDegradedReplies` in `internal/core/failover/promotion.go`), before the new primary has reached any member.
- An isolated primary asks to remove the healthy replica a moment before the other one, and `removeFailedMembers` commits that.

The leader finds the two isolated nodes within a second or so. But the removed copy cannot be promoted or catch up, although the new primary has not committed anything without it.

**Steps**

1. Start six nodes in three racks, create 12 shards, and write continuously.
2. Drop all packets between the two replicas' nodes of shard 0 and every other node. They still reach the controllers.

**Expected:** each shard continues on its healthy copy and a log copy.

**Got:** one or two shards answer reads and writes with 503 for as long as the fault lasts (95 s observed), beside four healthy nodes. `status` says "has waited 1 min for n5, n4 to catch up",
where n5 is the healthy former primary. In one run it also said that those shards "lack a copy, but serve reads and writes".

**Repeated:** 5 of 6 single attempts. The script makes up to four attempts, and showed the bug in 3 of 3 runs.

**Control:** `--control` also cuts the two nodes off from the controllers. All shards write again.

**Suggested fix:** keep a degraded member that answered the seal in `in_sync` until the new primary has committed its no-op, and let that primary ask for the removal.
Before committing a removal by a primary that has reported silent peers, check that it reaches the remaining members.
