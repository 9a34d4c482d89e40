# A node that has joined leads every new index of one shard (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/joined-node-leads-new-indices/repro.py` is expected to fail. No fix has been tried yet.

**Steps.** Add a fourth node to a cluster with 18 shards, wait until balancing has ended, and create eight indices of one shard each.

**Expected.** Their primaries spread over the nodes.

**Got.** The joined node leads most of them, so daily indices put their write load on one node.

**Control.** If the fourth node is there from the start, no node leads more than half.
