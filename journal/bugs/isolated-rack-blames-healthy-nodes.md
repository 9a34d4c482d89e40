# An isolated rack kept healthy nodes degraded

A model-run test of the failover fixes stopped one of six nodes, and cut another rack off from the other nodes. The two nodes of the third rack were judged isolated, and their primaries
moved into the isolated rack. Five or six of twelve shards refused writes for all 75 s. The release `99148f8` made the same mistake, but recovered after 10 s.

**Cause.** A primary whose remaining replicas are all in the isolated rack reports two healthy nodes too, and the first verdict won, because a degraded node is no evidence against its reporter.
[The new rule for blocked recoveries](isolated-node-blocks-replacements.md) then let the isolated primaries renew that verdict without limit.

**Fix.** A verdict records whether its evidence concerns one rack or several. If it concerns one other rack and a third has a live node, a verdict from removal requests waits for three failure timeouts, while
the reported nodes contact their members. Such evidence is discarded once a node of that rack is cut off from several racks. A node with such a verdict still counts as evidence against that rack.

**Test.** `TestIsolatedRackDoesNotKeepHealthyNodesDegraded` failed without the fix. With real processes, writes resumed within 4 s in all 13 runs, with 6 or 9 nodes and one or two replicas, and no shard
stayed in the isolated rack. 15,000 simulator seeds passed.

**Cost and limits.** An isolated primary that has reported only one rack is replaced up to 1.8 s later. Runs that chose the right side by chance took 1 to 2 s before, and take 2 to 4 s now.
With two live racks nothing tells the sides apart, as before. No format or protocol changes.
