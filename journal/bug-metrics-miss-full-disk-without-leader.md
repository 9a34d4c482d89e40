# Without a leader, the shard metrics ignore a full disk (open)

**Found by** a model-run test of operations. The controller was down, and then one node's disk filled. 6 of 8 writes got 429 and `status` was red, but `syncset_cluster_shards_below_min_in_sync` stayed 0.

**Cause.** `ObserveCluster` takes the full disks only from the leader's last answer. `status` also uses the nodes' reports.

**Not fixed.** No attempt was built, for lack of time to test one. Using the nodes' reports would make each node fetch the statistics of every copy in the cluster up to once per second while there is no leader.
A cheaper fix adds the disk's state to the answer of the version probe that `findSilentNodes` already sends.

**Effect.** `SyncsetShardsRefuseWrites` does not fire in this case. `SyncsetNoControlPlane` and `SyncsetDiskFull` cover its two causes. No data is affected.
