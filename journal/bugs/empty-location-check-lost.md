# The check for an emptied location was lost

A model-run test of backups found it. After a restore or a changed rate limit, a snapshot into an emptied bucket succeeded.

**Cause.** The check depended on the backup times of existing indices, which both actions cleared.

**Fix.** It now depends on [a setting for the location](snapshot-under-missing-mount.md), which stays until no repository has that location. A
listing that finds snapshots adds it for older repositories.

**Test.** `TestFirstSnapshotRefusesEmptiedLocation` changes the rate limit. It failed on the commit before the fix. The case with a restore was
checked only with the finder's script.

**Cost.** None beyond that setting.
