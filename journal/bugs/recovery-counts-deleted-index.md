# recover-cluster followed an idle fork that still had a deleted index

**Found by** a model-run test of the fixes of node identity. Two nodes were down while an index was deleted, and then joined controllers with old disks.
With `--accept-data-loss` the command followed them: 900 of 1,000 documents were not served, and the index returned.

**Cause.** The histories were compared by the sum of their log positions. The deleted index counted only for the fork.

**Fix.** Shards that either history has deleted do not count.

**Tests.** `TestDeletedIndexDoesNotMakeADivergedHistoryLonger`, seen to fail without the fix.

**Cost and limits.** One history's later writes to an index that the other has deleted do not count either.
