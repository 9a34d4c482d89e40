# A power loss removed a data directory whose parent was new

**Found by** a model-run test of power losses, on a file system that forgets whatever POSIX allows. With `--data-dir MOUNT/syncset/ROLE` and no `syncset`
before the start, all six processes returned with empty disks. No real file system was tested; ext4 and XFS are expected to hide it.

**Cause.** `datadir.Lock` created all missing ancestors, and `datadir.Sync` synced only the directory and its parent.

**Fix.** `datadir.Sync` syncs every ancestor on the same file system, up to one that the process may not read. `datadir.CreateDirectory` calls it.
Stopping at the first ancestor that existed would not do: a killed process, or an operator's `mkdir -p`, leaves directories that exist and are not durable.

**Elsewhere.** Export and cursor files use `datadir.Sync`, and so get the same. `DeleteFile` truncated a table after an unlink that was not synced, so a power loss
could bring back a shortened file; it now syncs the directory in between. `StageTable` did not sync its rename, so a restore downloaded the table again.
See also [certs](certs-not-durable.md) and [changes](changes-output-not-durable.md).

**Tests.** `TestLockSyncsEveryAncestor`, and new cases in `TestDeletionTruncatesOnlyAnUnlinkedFile` and `TestStagedTablesOutlastARestartButNotTheEmptyCopy`.
I saw each fail without its fix.

**Cost.** A few directory syncs per start, one per deleted table above 4 MiB, and one per restored table. None is on the path of a request.
