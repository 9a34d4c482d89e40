# A failed start deleted the manifests of intact copies

**Found by** a model-run test of the storage. One `EIO` on the first read of a manifest failed the node's start, and left it with none of its six
manifests. With that fault on every node, all shards stayed red.

**Cause.** `storage.Open` called `errors.Join(s.loadCopies(), s.reconcileFiles())`. The second call ran after the first had returned early, and took the
files of every copy that was not loaded for the remains of a dropped copy.

**Fix.** `reconcileFiles` runs only after all copies are loaded. It also returns at once if it cannot list the directory, instead of logging every copy as damaged.

**Elsewhere.** I read the other calls that remove or truncate in `internal/wal`, `internal/engine/storage` and `internal/datadir`. A failed system call stops
`removeEmptySegments`, `closeNewestSegment` and the conversion of version 1 before they delete. What else deleted without proof has its own entries:
[the last log batch](last-log-batch.md) and [the log's range](lost-log-range.md).

**Test.** `TestFailedOpenDamagesNoCopy` fails each file system call of `Open` in turn, and then reads both copies. Without the fix it fails with "copy is damaged".

**Cost.** None.
