# A restart after recover-cluster left a shard without a primary if no node had saved a failover

**Found by** a model-run test of what [an earlier fix](recovery-discards-member-of-earlier-term.md) left open.
All processes were killed 50 ms after a failover, and the controller lost its disk. The primary restarted 2 s after `recover-cluster`, and the shard stayed unavailable.

**Cause.** A member that lacks the highest term stays listed only if a saved state has that term. Otherwise an empty member replaces it, which counted in a promotion only once it was rebuilt.

**Fix.** The empty member is [a witness for a candidate that reaches the primary's reported position](restart-after-forced-recovery.md). Keeping the old member was rejected, because the unsaved term can come from `accept-data-loss`.

**Test.** The case "unsaved failover" of `TestPrimaryThatRestartsRightAfterARecoveryIsPromotedAgain`, seen to fail without the fix.

**Cost and limits.** It needs cluster version 4. The member is still rebuilt, and writes wait for that.
