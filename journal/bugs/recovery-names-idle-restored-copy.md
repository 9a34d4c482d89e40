# `recover-cluster` refused after a restarted restore without later entries

**Found by** a model-run test of the fixes. It is a case that [an earlier fix](recovery-names-restored-partition.md) missed, and lost nothing.

A restore with retention closed a partition on its first copies, and started again on other nodes. A recovery came before those had logged more than their no-op.
It needed `--accept-data-loss`, because a first copy "has committed seq_no 503" and the chosen log ended at 502. It showed in 5 of 10 runs, in 4 of 5 with `eb98209`, and in none of 5 with `99148f8`.

**Cause.** Only the comparison of term starts ignored earlier attempts. The comparison with the end of the chosen log did not.

**Failed attempt.** `d4391a0` made both ignore them, and 15 of 15 runs recovered. It assumed that the saved states diverge if the first attempt took writes, which they prove only from cluster version 4 on.
Before that, it turned [a correct refusal into a silent loss](recovery-ignores-written-restore-attempt.md), so it was reverted.

**Outcome.** Fixed by the [term lineage](../term-lineage.md). A copy reports its last committed write, and only the loss of a write is a risk, so restores need no exemption.
`TestRecoveryComparesTheLineagesOfTheCopies` has both this case and the written attempt, and fails without the fix.
