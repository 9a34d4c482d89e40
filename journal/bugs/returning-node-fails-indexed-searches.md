# A returning node becomes primary without its postings, and searches that worked get 503 (open)

**Found by** a model-run test. `tests/knownbugs/testdata/disks/returning-node-fails-indexed-searches/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** The control plane does not know which copies have their postings. `canSucceedPrimary` (`internal/core/placement/balance.go`) hands primaries to a node as soon as its copies are in sync. A node that was down during the build starts its own only then, and `searchCopy` (`internal/engine/indexed_query.go`) refuses with `ErrLacksPostings`. A search needs every shard, so one such primary fails all searches of that entry.

**Steps:** Store 640 MB of documents in three shards on three nodes. Stop one node, and add an entry to `index.indexed_fields`. Wait until `status` shows no build and the search succeeds. Start the node, and repeat the search.

**Expected:** The search keeps succeeding, because two copies of each shard have the postings.

**Got:** From 1 s after the node's start until its build ends, every search gets 503 `secondary_index_building_exception`. That took about 5 s here. At the documented 32 MB per second, a node with 270 GB, as in the target cluster, would need over two hours.

**Repeated:** 2 of 2.

**Control:** If the node stops only after the build, no search fails.

**Suggested fix:** Report the copies that lack postings to the leader. Make no voluntary handoff to them, and prefer other members in a promotion.
