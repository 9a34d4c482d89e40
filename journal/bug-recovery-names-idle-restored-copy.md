# `recover-cluster` refused after a restarted restore without later entries

**Found by** a model-run test of the fixes. It is a case that [an earlier fix](bug-recovery-names-restored-partition.md) missed, and lost nothing.

A restore with retention closed a partition on its first copies, and started again on other nodes. A recovery came before those had logged more than their no-op.
It needed `--accept-data-loss`, because a first copy "has committed seq_no 503" and the chosen log ended at 502. It showed in 5 of 10 runs, in 4 of 5 with `eb98209`, and in none of 5 with `99148f8`.

**Cause.** Only the comparison of term starts ignored earlier attempts. The comparison with the end of the chosen log did not.

**Fix.** Both use `isFromEarlierRestoreAttempt`. 15 of 15 runs recover. If the first attempt did take writes and an old controller disk restarts the restore, the command still refuses:
a node saves the end of a restore before it accepts a write, so the saved states diverge.

**Test.** `TestRecoveryIgnoresARestartedRestoreWithALongerLog`, seen to fail without the fix.

**Limit.** By the code, the command still refuses if the later attempt is unfinished and has a shorter log in a later term, or if only nodes of `99148f8` hold it, which report no term starts.
Outside the fault model, a divergence goes unnamed if several node disks go back to the moment between the load of the snapshot and the first no-op.
