# A moved node without replicated shards was refused after recover-cluster

**Found by** a model-run test of what [an earlier fix](moved-node-refused-after-recovery.md) left open.
A node failed after its report to `recover-cluster`, and its only directory started at a new address. It was refused as outdated, and 2 of 6 shards without replicas stayed unavailable.

**Cause.** A recovery verified each primary under an incarnation that its node had not saved yet. For a sole member, the state then [could not show](leftover-admitted-after-recovery.md) whether the node had served.

**Fix.** A sole member stays verified under the incarnation that its directory has saved, and gets its term from an ordinary promotion. Its seal reply follows the saving of the new incarnation, so a later verification does prove a directory outdated.

**Test.** `TestMovedSoleMemberIsAdmittedUntilItHasServedSinceARecovery`, seen to fail without the fix.

**Cost.** After a recovery, a shard with one member waits for one seal and one Raft entry.
