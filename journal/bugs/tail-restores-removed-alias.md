# The tail of a second index brought back an alias that the promoted site had removed

**Found by** a model-run test of the standby site. The first tail added the alias to two indices, a client removed it, and the second tail added it again.

**Cause.** Only the recovered index recorded the alias as shared, and that record ends with its tail.

**Fix.** The recovery also records it in the pending tail of each other index that has it.

**Test.** `TestTailOfASecondIndexDoesNotRestoreARemovedAlias`.
