# After `accept-data-loss` and a restart, `status` gave advice that could not work

**Found by** a model-run test of the core; `99148f8` has it too. The new primary restarted before a second copy had caught up. `status` advised starting a node, which did not help,
and called the intact kept copies damaged.

**Cause.** The other members are empty until they catch up, so they are no witnesses, but the advice listed every member that was down. The text about kept copies was chosen by the primary's availability.

**Fix.** `NeedsRepeatedAcceptance` recognises the state, and both the problem and the shard's wait say to repeat the command. Copies are called damaged only if a member is.
The shard still needs that second command, because nothing can confirm that the restarted node's disk is current.

**Tests.** `TestRefusedPromotionIsNotDescribedAsPending` and `TestKeptCopyOfAnUnavailableShardIsNotCalledDamaged`, both seen to fail without the fix, and `TestStatusAdvisesRepeatingAnAcceptanceAfterARestart`.

**Cost.** None on the request path: only the texts of `status` change.
