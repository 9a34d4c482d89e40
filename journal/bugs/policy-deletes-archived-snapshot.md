# A policy deleted snapshots whose result was archived

A model-run test of backups found it. Three complete snapshots were deleted despite `min_count` 7.

**Cause.** An unreadable record is listed with a failed result, and the policy deleted it like any failed snapshot.

**Fix.** `ListExpiredIDs` neither deletes nor counts a snapshot with `IsCorrupt`. The cleanup already stops at one.

**Test.** `TestListExpiredIDs` has an archived snapshot. It failed on the commit before the fix.

**Cost.** An operator must delete a snapshot whose record is lost for good.
