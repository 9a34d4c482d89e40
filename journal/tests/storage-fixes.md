# A model-run test of the storage fixes

It covered `log.synced`, `log.range`, commit records, `DropOversizedCopies`, full disks and hung flushes, with unchanged programs.

**Without a find:** about 800 power cuts under load, 470 of them with each node restarting as a random release (`4e7be89`, `99148f8` or this one);
a rollback, a second upgrade and finalization; two checked histories with faults; damage and expiry on small disks; a hung sync of `log.synced`; full
restarts with 600 shards. An interrupted version 1 conversion was only read.

**Found and fixed:** [the last copy could still be deleted](../bugs/oversized-last-copy-deleted.md); [a truncated segment without its
marker](../bugs/truncated-segment-without-marker.md), in one of 130 random combinations of file faults; [a stall during `_forcemerge`](../bugs/forcemerge-stalls-log.md).

**Seen and left:** with every fsync delayed by 120 ms, the median write takes 0.44 s instead of 0.21 s. A node does not start if another program has
also taken the space or inode of its freed startup reserve. A merge does not count the trimmable log as free space, so overwrites of 36 MB filled a disk of 200 MiB, as in `99148f8`.

| Changed or new test | Verdict (model-labelled) |
|---|---|
| `TestTornLogTail` | As strict for a real torn write. It failed 4 of 4 times when every defect counted as damage |
| `TestMissingPageIsTornTailOnlyInUnreportedBatch` | Stricter. Each of its three cases fails when its rule is removed |
| `FuzzDecode`, `TestStartupReserveIsFreedBeforeStorageOpens`, `openFixture`, `fillDisk` | As strict |
| `TestStagedTablesOutlastARestartButNotTheEmptyCopy`, `TestDeletionTruncatesOnlyAnUnlinkedFile` | Stricter |
| `TestHungFlushIsOverdueUntilItEnds` | [Too weak, and strengthened](../bugs/hung-flush-blocks-writes.md) |

The new tests of the log, of damage and of full disks passed 4 to 30 repetitions on a busy machine.
