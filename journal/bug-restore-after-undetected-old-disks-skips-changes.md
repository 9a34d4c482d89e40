# A restore after undetected old disks makes a feed consumer skip documents

**Found by** [a model-run test](test-of-lineage-and-retention.md). It is open, and outside the fault model.

**Trigger.** Two nodes of a shard return with images that are too recent for [their stamps](old-disk-detection.md) to reveal them, and a snapshot was taken in the few seconds that they lack.
A consumer reads the shard's next term, and the operator then restores that snapshot.

**Cause.** The cursor's term is above the snapshot's, and both have one history id. The restored index takes the snapshot for a prefix of what the consumer has read.
Only the original index's lineage could show the fork, and it is deleted with that index.

| Option | Verdict |
|---|---|
| Answer -1 to every cursor of a later term | Any failover after a snapshot would make consumers repair all keys, which removes expired scans from their totals |
| The cursor carries the start of the last unverified term | About four more bytes per shard, and the cursor of 256 shards would no longer fit in a URL |
| A snapshot completes only once its members' stamps are committed | It would close the gap. Not built: nodes never learn of committed stamps |
| The snapshot names the cluster state at its upload | Built. It covers images of the whole cluster, but not those of nodes alone |
