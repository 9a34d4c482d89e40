# A crash at the end of recover-cluster --accept-data-loss left a shard without a primary

**Found by** a model-run test of what [an earlier fix](restart-after-recovery.md) left open.
One node was lost and another was behind. The primary was killed as the recovery ended, and restarted. The shard stayed unavailable, and `status` wrongly said "a promotion waits for its Raft entry".

**Cause.** With a copy missing, a member that is behind was no witness, and the promotion of a restarted primary needs two. `status` took every promotion with all replies for a proposed one.

**Fix.** The recovery records the primary's position in each member that it cannot mark as once verified. That member is a witness for a candidate that reaches the position. The position covers the entries before the recovery,
and the member is required for each later commit. We had wrongly assumed that only another copy can prove a disk current. `status` now gives the reasons for a promotion without a candidate.

**Tests.** `TestPrimaryThatRestartsRightAfterARecoveryIsPromotedAgain` and `TestRefusedPromotionIsNotDescribedAsPending`, both seen to fail without the fix. The former had required the refusal of a current primary, and now requires that of a shorter one.

**Cost and limits.** It needs cluster version 4. `accept-data-loss` knows no position, so a restart of its primary before the rebuild needs the command again.
