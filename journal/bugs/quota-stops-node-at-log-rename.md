# A node exited when it recycled a log segment at its quota

**Found by** a model-run test of the system's assumptions (`assumptions/quota-stops-node-at-log-rename`), on btrfs.

**Cause.** The log assumed that renaming, opening and removing a file need no space. Two places in the node also tolerated `ENOSPC`, but not `EDQUOT`.

**Fix.** A segment that cannot be reused is removed, unless it is the last. Removals, and the reuse of the last file, [wait for space](../full-disk.md).

**Tests.** `TestEveryFileOperationMayLackSpace` in `wal` and `engine` refuses each operation in turn with both errors. `TestNodeSurvivesTheRefusalOfEachFileOperation` refuses
each kind in a real process, also during its start. That one and the log's failed without the fix. `TestSyncThatLacksSpaceStopsTheLog` keeps a failed fsync fatal.
