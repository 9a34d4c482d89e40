# A policy deleted the last restorable snapshot from before a data loss

**Found by** a model-run test of the operator's tools.

**Trigger.** The newest snapshot from before `accept-data-loss` has a flipped bit, and the policy continues.

**Effect.** The policy kept the corrupt snapshot, and deleted the intact one before it. No snapshot had the lost documents.

**Cause.** The read-back accepted any later snapshot of the index as a successor, also one from after the loss.

**Fix.** `groupExpiriesByIndex` adds a group for each combination of the shards' histories, in which a successor must be readable too. The source of a restored index belongs to the first.

**Rejected.** Replacing the group of the whole index. The last snapshot of `99148f8`, which records no histories, would then be deleted without any read-back.

**Test.** `TestSnapshotAfterADataLossIsNoSuccessor`.

**Cost.** None without a data loss: equal groups are checked once. While the last snapshot from before a loss is unreadable, all expired ones before it stay.
