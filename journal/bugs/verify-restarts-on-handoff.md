# `verify` failed for shards whose configuration kept changing

**Found by** a run of [unreleased work](../fixes-from-unreleased-work.md) on 150 machines.

**Symptom.** `verify` found no difference, but failed for 12 of 3,000 shards.

**Cause.** Every change of a shard's configuration cancelled its checksums, and used one of five attempts. A slow verdict makes four changes and a move three, and a shard took about 5 s.

**Fix.** Only the loss, failure or restart of a compared member cancels them. `_forcemerge` shares that code.

**Test.** `TestVerifyContinuesThroughAChangeThatKeepsAllMembers` failed without the fix. `TestOnlyALostMemberRestartsAnOperation` has the kinds of change.

**Cost.** A copy that joins meanwhile counts as not compared. Before, the shard was read again.
