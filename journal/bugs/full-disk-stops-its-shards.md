# One full disk stopped the writes of all its shards until an operator acted

**Found by** a model-labelled walkthrough of the manual, in [unreleased work](../fixes-from-unreleased-work.md), which left it unfixed.

**Symptom.** Every shard with a copy on the full disk answered 429. Nothing had moved after 70 s, with a `--rebuild-delay` of 60 s and room in the rack.

**Cause.** A member on a full disk stays in sync, and its primary refuses writes for it. The planner replaced only copies that were out of sync, so it took the shard as settled.

**Fix.** After the rebuild delay, such a member becomes the source of an ordinary move. It is dropped only when its replacement is in sync, and nothing moves unless a node in a suitable rack has room.

Removing the member at once would end the refusals sooner. That was rejected by reasoning: when all disks fill together, it would give up a copy of every shard and then fill the others.

**What remained.** Those shards still refused writes for the rebuild delay and the first move, until [a later fix](full-replica-disk-refuses-writes.md). New moves stop once the disk has room, so it can fill again.

**Test.** `TestCopiesLeaveADiskThatStaysFull` failed without the fix. It also checks that the copies stay where the rack has no other node. It was not repeated with real disks.

**Cost.** A disk that stays full now causes transfers.
