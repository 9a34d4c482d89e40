# A repeated recover-cluster advised emptying the recovered controllers

**Found by** a model-run test of the operator's tools. After a completed recovery, the same command said "restart all controllers with empty data directories to recover". That would have stopped a working cluster for a second recovery.

**Cause.** The command gave that advice for every controller that belongs to a cluster.

**Fix.** If a controller leads, the error names it and refers to `status`. Otherwise the advice is conditional on most disks being lost.

**Test.** `TestRepeatedRecoveryDoesNotAdviseEmptyingAWorkingControlPlane`, seen to fail without the fix.
