# The retry of a group answered an item from a later state

**Found by** the simulator, in seed 973, after a fix had changed when purges are logged. An item got a conflict that no state up to its group
explains.

**Cause.** The retry of a logged group evaluates the items that wrote nothing again, unless their key's record is newer than the group. A key that was
deleted and purged since has no record, so it passed for unchanged.

**Fix.** A key without a record counts as changed if any record after the group has been removed. The item then gets 503, as for any other later
change.

**Test.** `TestRetryOfGroupAnswersNoItemFromAPurgedKey`, which I saw fail without the fix.

**Cost.** None in practice: a retry would have to outlast `--tombstone-retention` or the retention.
