# A node with a hung disk stopped following the cluster state when another node joined

**Found by** a model-run test of the fixes. It was a regression of [another fix](recovery-omits-new-node.md). A node's disk hung, a node was added, and a third one stopped.
From then on, 7 of 20 writes through the first node got 503. With fsyncs of 100 ms on all nodes, a failover after 50 joins stalled writes for 2.2 s instead of 0.4 s.

**Cause.** A node saved each state with a new node, one after another, and waited for that without a bound. Later states queued behind it.

**Fix.** A new node holds data only through a new shard or copy id. So the save happens at the next state that issues one, and covers all joins so far. The node waits for it for at most
`--failure-timeout`, after which its disk counts as hung anyway, and not at all while an earlier such save is pending. Saving only at a new index was rejected, because a move can take the only copy to the new node.

**Tests.** `TestHungDiskDelaysTheStatesWithNewNodesOnlyOnce` and `TestNewNodeIsSavedBeforeItCanGetACopy`, both seen to fail without the fix. On real processes the stall is 0.4 s again, and
`recover-cluster` named a node that had just joined in 6 of 6 runs, against 2 of 6 without any such save.

**Limit.** A node with a hung disk confirms a new index without that save, as one with a full disk does. The recovery then depends on the other nodes' saves.

**Cost.** After a join, each node saves the state once before it applies the next new shard or copy, which delays that by one sync, or by at most `--failure-timeout`.
