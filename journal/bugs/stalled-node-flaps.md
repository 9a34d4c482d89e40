# A node with a stalled disk is readmitted without its backoff

**Found by** a run on 24 nodes. One node was declared down 8 times in 27 s, and returned twice within 50 ms. The copies of a second node were failing meanwhile. Nothing was lost.

**Cause.** `isRequiredForMinInSync` overrode both the stall and the backoff if one of the node's shards lacks `min_in_sync_copies` without it. That holds from the failure of another member
until a log copy replaces it, even if the stalled node's copy is not in sync. The node is then declared down again, and the next shard repeats the cycle. Each verdict applies to all of the node's shards.

**Reproduction.** In a script, one node's disk stayed stalled, and five other nodes stalled for 2 s in turn.
The first was readmitted 9 or 10 times in 21 s, after as little as 0.03 s, in 3 of 3 runs. With `--control`, no other node stalls, and it was readmitted twice, after 3.4 and 5.4 s.

**Fix.** `needsReadmission` overrides them only for a shard that cannot get [a log copy](../log-copies-for-slow-members.md), such as one in a cluster of three nodes, so no outage becomes longer by a fixed wait.
The script then showed the two readmissions of its control.

**Test.** `TestStalledNodeStaysDownWhileOtherNodesStall` replaces the script, with the same stalls, and allows no readmission. It fails without the fix.
