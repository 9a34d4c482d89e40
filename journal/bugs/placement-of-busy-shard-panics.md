# The leader panicked after placing a busy shard

**Found by** seed 518300 of 1.1 million simulator seeds, in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** After a restore had started again, a late damage report gave a shard two changes in one entry, and the leader panicked.

**Cause.** The planner places up to one shard per node in a round, and asked only whether the round's first shard was busy.

**Fix.** A round ends before the first busy shard. The other repairs are planned one shard at a time, after that check.

**Test.** `TestInitialPlacementSkipsBusyShards` failed without the fix. The seed was not repeated, because it belongs to that work's simulator.

**Cost.** None.
