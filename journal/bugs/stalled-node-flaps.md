# A node with a stalled disk is readmitted without its backoff (open)

**Found by** a run on 24 nodes. One node was declared down 8 times in 27 s, and returned twice within 50 ms. The copies of a second node were failing meanwhile. Nothing was lost.

**Cause.** `isRequiredForMinInSync` overrides both the stall and the backoff if one of the node's shards lacks `min_in_sync_copies` without it. That holds from the failure of another member
until a log copy replaces it, even if the stalled node's copy is not in sync. The node is then declared down again, and the next shard repeats the cycle. Each verdict applies to all of the node's shards.

**Test.** `tests/knownbugs/testdata/gaps/stalled-node-flaps/repro.py` is expected to fail. One node's disk stays stalled, and five other nodes stall for 2 s in turn.
The first was readmitted 9 or 10 times in 21 s, after as little as 0.03 s, in 3 of 3 runs. With `--control`, no other node stalls, and it was readmitted twice, after 3.4 and 5.4 s.

**No fix was attempted.** The override could wait until a log copy has had time to start. That prolongs the outage of a shard that can get none, such as one in a cluster of three nodes.
