# One full disk refuses its shards' writes until the rebuild delay

**Found by** a model-run test of what [an earlier fix](bug-full-disk-stops-its-shards.md) left open.
Another file filled the disk of one replica. The other two copies and a spare node had free space. Writes got 429 until the `--rebuild-delay` of 15 s had passed. With that node killed instead, the write after 3 s succeeded.

**Cause.** A member on a full disk stays in sync, and its primary refuses writes for it. The planner moves it only after the rebuild delay.

**Why it is open.** Removing the member at once was rejected by reasoning: when all disks fill together, it would drop a copy of every shard and then fill the other disks.

**Test.** `tests/knownbugs/testdata/gaps/full-replica-disk-refuses-writes/repro.py`, which is expected to fail.
