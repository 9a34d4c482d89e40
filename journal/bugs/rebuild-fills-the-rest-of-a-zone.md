# A rebuild fills the rest of a zone, which stops writes

**Found by** [a model-run test](../tests/disk-space-and-placement.md). It is older than the disk allocator. No data is lost, and reads continue.

**Trigger.** There are three zones, and one loses more nodes than its others have room for. With eight nodes that each have 5 TB on 7 TB, that takes three.

**Cause.** A repair may take all space above 1.5 watermarks, so the writes that follow soon fill its target. A full member leaves the in-sync set only if a node in a free zone can replace it, and none can.
Every shard with a copy there then refuses writes, although it has two copies on half-empty disks. Losing the whole zone refuses none.

**Decision.** Accepting writes on two copies ranks above a third copy. Two rules follow, and each needs the other.

| Rule | Alone |
|---|---|
| A repair of a shard that accepts writes leaves a tenth of its target's capacity available | Growing data still fills the node |
| Members that no node can replace leave a full disk, the largest first, until a tenth is available | The next repair would return them |

A copy cannot return until space is added: without it the node had less than a tenth available, and a repair needs that tenth beside the copy and its growth margin. So the cluster state needs no record, and no message changes.

The leader chooses a batch at the third disk report of a full node, and the next one only two reports after the node has deleted that batch. The deletion follows the node's liveness check of 5 s, so the node's other shards refuse writes for about ten seconds.
A copy whose deletion would not help becomes a recovering copy instead, and catches up later. That applies to small copies, to a lack of inodes, and to a disk that other files have filled.
The other members must still have space, so no copy leaves when all disks fill together.

| Not chosen | Reason |
|---|---|
| All members leave at once, and only some are deleted | Writes would resume sooner, but every shard of the node would have two copies meanwhile |
| A departure in the state forbids the return | It does not end when other shards shrink |
| The limit applies to the planner's utilization | That uses the primaries' sizes, and a node's own copies can be larger |

**Wrong guess.** The two rules were expected to suffice across leaders. But a new leader took a copy of unknown size for a small one, and rebuilt it before the first disk reports. It now waits for the primary's report.

**Later fixes.** [A test](../tests/recovery-and-full-disks.md) found a needless second batch, a batch that never ended, and a full node whose recovering copies never left.

The first fix of the second batch waited for 12 reports, but the node's check lasts eight failure timeouts. In the model, with timeouts of 2 s and 1 min, all four cases of `TestInterruptedReleaseTakesNoSecondBatch` cost 6 shards a copy instead of 3.
Each shard still kept two copies, so no write was at risk. The disk report now has the check's duration, and the leader waits for that many reports and 7 more. We did not derive it from the leader's own timeout, which can differ from the node's.

**Limits.** A cluster that is over 90% full rebuilds no third copy, and `status` says so.

**Tests.** `TestRebuildThatFillsARackDoesNotStopWrites` has the sizes and the check of the former script, with a shorter rebuild delay. It and `TestGrowingDataTakesOnlySomeCopiesOffTheOnlyDiskOfARack` need root, and were refused for 20 s without the fix.
`space_release_test.go` checks the exact copies in a model.

**Changed tests.** Two cases of `TestFullMemberIsRemovedOnlyIfOtherDisksHaveSpace` required the old decision. They now require that nothing leaves at first, and that the members leave after further reports.
The two tests of reservations give the replacement its headroom, and report only each node's own copies. Both still fail without the reservation, and the second without the wait for disk reports.
