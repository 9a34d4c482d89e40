# A restore after undetected old disks made a feed consumer skip documents

**Found by** [a model-run test](../tests/lineage-and-retention.md). It was outside the fault model, and is fixed from cluster version 5 on.

**Trigger.** Two nodes of a shard return with images that are too recent for [their stamps](../old-disk-detection.md) to reveal them, and a snapshot was taken in the few seconds that they lack.
A consumer reads the shard's next term, and the operator then restores that snapshot.

**Cause.** The cursor's term is above the snapshot's, and both have one history id. The restored index takes the snapshot for a prefix of what the consumer has read.
Only the original index's lineage could show the fork, and it is deleted with that index.

| Option | Verdict |
|---|---|
| Answer -1 to every cursor of a later term | Any failover after a snapshot would make consumers repair all keys, which removes expired scans from their totals |
| The cursor carries the start of the last unverified term | About four more bytes per shard, and the cursor of 256 shards would no longer fit in a URL |
| A snapshot completes only once its members' stamps are committed | Not built. A member that is down has no current stamp, so the snapshot of a degraded shard could not complete. A member that is added just after the snapshot would be an undetected witness too |
| The snapshot's position is a floor for promotions | **Chosen** |
| The snapshot names the cluster state at its upload | Built. It covers images of the whole cluster, but not those of nodes alone |

**Fix.** Before a primary uploads a shard, the control plane records that position. No unverified member is promoted below it, so the fork cannot happen: the shard waits for the intact copy.
`accept-data-loss` clears the floor and starts a history, which cursors already detect. So does a `recover-cluster` below the floor, which names it as a risk.
The record is refused if an unverified term has begun since the position, and the upload then starts again.

**Cost.** One Raft change per shard that has changed since its last snapshot, and an upload starts only with a leader. It was not timed with thousands of shards.
These changes store no outcome and force no node to save its state.

**Tests.** `TestOldDisksDoNotServeWithoutTheWritesOfASnapshot` got 404 for the snapshot's document in both runs without the fix. The scenario `snapshot_floor_with_two_old_disks` has a mutation,
and the seeds with log copies raise floors at random, which shows that none blocks a promotion within the fault model.
