# `recover-cluster` named the copies of a restarted restore as diverged

**Found by** a model-run test of the fixes. It was an unreleased regression of [the comparison of term starts](recovery-misses-short-divergence.md). The command needed `--accept-data-loss`, although no write was lost.

**Trigger.** A restore of an index with retention waited for its replica. Both copies finished while the controller was down, and were then paused. The restore started again on other nodes, and the first ones returned for a recovery.

**Cause.** The check assumed that a restoring shard commits only no-ops. Its primary also closes the snapshot's open partition, and that entry counted as a write.

**Fix.** The term that starts right after `restored_seq_no` belongs to the attempt that completed. A copy that lacks this term is from an earlier attempt, and is not named. Later terms are compared as before.

**Test.** `TestRecoveryIgnoresTheEntriesOfARestartedRestore`, seen to fail without the fix. Real processes refused in 2 of 2 runs before it, and recovered with it.

**Cost.** Copies of an earlier attempt of a restore are not compared. The request path is unchanged.
