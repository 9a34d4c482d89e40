# A restore waited for a replacement copy without showing its error

**Found by** a model-run test of the fixes. A regression of [restore-waits-for-one-node](restore-waits-for-one-node.md).

**Trigger.** A member of a restoring shard with one replica dies, and the repository refuses the node of its replacement. The shard stayed red, and `status` named no error, which `wait_for_completion` waits for too. Before, it appeared after 15 s.

**Cause.** `excludeCopy` took every recovering copy for one that the shard does not need.

**Fix.** Such a copy reports its failure while the shard has fewer than `min_in_sync_copies` started members, and withdraws it afterwards.

**Test.** `TestRecoveringCopyReportsItsFailureOnlyIfTheShardNeedsIt` fails without the fix.

**Cost.** None.
