# An abandoned start made a complete snapshot unrestorable

A model-run test of backups saw two snapshots with one name. On real processes, the restore of the `SUCCESS` one then got 400, "its state is IN_PROGRESS".

**Cause.** A start writes its record, lists the records, and deletes its own if another has the name. If the repository fails after that write, the
record stays. Requests by name used the oldest record, which can be the abandoned one.

**Fix.** A lookup by name puts a complete snapshot first, and failed ones last. That covers the restore, its check for a deletion, and
`wait_for_completion`. Deleting the record after the error would not be enough, because the repository is failing then.

**Test.** `TestAbandonedStartDoesNotHideASnapshotWithItsName`. It failed without the fix.

**Cost.** None. The abandoned record is still listed, and a deletion by name removes both.
