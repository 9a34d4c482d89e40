# Without a leader, the shard metrics ignored a full disk

**Found by** a model-run test of operations. The controller was down, and then one node's disk filled. 6 of 8 writes got 429 and `status` was red, but `syncset_cluster_shards_below_min_in_sync` stayed 0.

**Cause.** `ObserveCluster` took the full disks only from the leader's last answer. So it also missed that space had been freed.

**Fix.** The answer to the version probe, which `findSilentNodes` already sends without a leader, includes the disk's state. That overrides the leader's last answer.
Using the nodes' reports, as `status` does, was rejected: each node would fetch the statistics of every copy in the cluster up to once per second.

**Elsewhere.** `_cluster/health` and `_cat` share `ObserveCluster`. `status` and the page use the reports, and were right.

**Tests.** `TestProbesReportFullDisksWithoutALeader` and `TestProbeReportsTheStateOfTheDisk`, seen to fail without the fix.

**Cost.** One optional JSON field, and no further message. A node of `99148f8` omits it, so the leader's last answer still applies to that node.
