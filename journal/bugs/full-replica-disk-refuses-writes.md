# One full disk refused its shards' writes until the rebuild delay

**Found by** a model-run test of what [an earlier fix](full-disk-stops-its-shards.md) left open.
Another file filled the disk of one replica. The other two copies and a spare node had free space. Writes got 429 until the `--rebuild-delay` of 15 s had passed. With that node killed instead, the write after 3 s succeeded.

**Cause.** A member on a full disk stays in sync, and its primary refuses writes for it. The planner moved it only after the rebuild delay, and dropped it only after the transfer.

**Fix.** The planner removes such a member at once, after a handoff if it is the primary. The primary does not add a busy copy back. Three conditions must hold: the shard can spare a copy, the other members
report available space, and so does a node that could replace it. They answer the earlier objection, that every shard would lose a copy when all disks fill together.
Where they do not hold, the move starts at once, as for any other shard that refuses writes.

**Not chosen.** Only starting the move at once passes the script, but a large shard would refuse writes for its whole transfer.
Removing the member without a possible replacement would leave the shard on two copies without a time limit. [A later decision](rebuild-fills-the-rest-of-a-zone.md) accepts that, for as few shards as possible.

**Tests.** `TestFullMemberIsRemovedOnlyIfOtherDisksHaveSpace` and `TestCopiesLeaveADiskThatStaysFull` fail without the fix. The second had required the delay.

**Cost.** Those shards acknowledge writes on two copies until the copy returns or is rebuilt.
A disk that is full for a moment can start moves. No format or message changes.

**Regressions.** The fix caused [a loop of removals](idle-shards-readd-full-copy.md), and could [leave one rack](full-disk-removal-leaves-one-rack.md). Because of the first, the removal needs cluster version 4.
It also [reserved no space](full-disk-removal-reserves-no-space.md), and [blocked `_forcemerge`](force-merge-waits-for-full-copy.md).
