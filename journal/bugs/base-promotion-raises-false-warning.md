# The promotion of a base copy raises a false warning about old disks

**Found by** [the fourth run on 24 machines](../where-the-time-goes.md). Nodes warned 20 times that their quarantine held writes that may have been acknowledged, although no disk was old. Nothing was lost.
Five of the ten named shards match such a promotion in the leader's log.

**Cause.** `promoteCopy` recorded an unverified term unless the candidate was a verified member. A base copy never is, even if a verified log copy has answered the seal, and so proves that the replaced writes were not acknowledged.
Those writes then counted as unproven, and `remove-node` refused until `discard-quarantine`. [Log copies for slow members](../log-copies-for-slow-members.md) have made such promotions common.
A restarted member that was promoted beside a verified one had the same effect.

**Fix.** A promotion is verified if any of its replies is from a verified member (`isPromotionVerified`). That member has run since its verification, so its disk is not old, and it has every committed entry.
`CheckPromotion` already requires an unverified candidate to reach every reply. At the same last term, its log then extends the member's. At a higher one, it extends that of a later primary, which either had those entries or has recorded an unverified term itself.

**Not changed.** The promotion that follows `accept-data-loss` or `recover-cluster` with a log copy stays unverified, because only the command has verified that log copy.

**Tests.** The simulator's checker shared the assumption, and allowed an unproven suffix after any unverified candidate. It now allows one only after a promotion without a verified reply.
Without the fix, seed 110 and the scenario `log_copy_proves_suffix_unacknowledged` fail. One mutation restores the false warning, and another suppresses a true one by counting any member's reply.
`TestPromotionOfABaseCopyIsVerifiedOnlyByAVerifiedReply` covers a restarted log copy. The run on 24 machines was not repeated, so the other five shards remain unexplained.
