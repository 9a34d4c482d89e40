# Review of backups (model-labelled)

A model that wrote none of the code read [the transfers](../backup-transfers.md) and [their control](../backup-control.md). It then followed `docs/backup.md` on three nodes, with a
directory and with SeaweedFS on loopback: about 30 bad requests, schedules, a paused server, a missing mount, a flipped bit, and the restore of a deleted index with a killed node.
Every restore was compared with a model of the writes.

## Faults found and fixed

Each test was seen to fail without its fix. All are in `tests/backup` unless a package is named.

| Fault | Fix | Test |
|---|---|---|
| Under a missing mount, a snapshot created its location in the mount point and reported `SUCCESS`. The returning mount hid it | A repository with known backups must have a record | `TestSnapshotUnderAMissingMountFails` |
| After a long restore, a policy could delete the source before any snapshot had the new index | The index's origin protects it | `backup/schedule`: `TestListExpiredIDs` |
| Snapshots that were dated in the future made a policy delete each new one. One dated in the past expired at once | The former do not count, and the latest run is kept | The same |
| Deleting a snapshot removed the only good copy of a file that an earlier one, or its running restore, needed | A cleanup keeps replacements | `repository`: `TestCleanupKeepsTheReplacementOfABadFile` |
| The snapshot after a failed one uploaded everything again | Adoption, below | `TestSnapshotAfterAFailedOneUploadsOnlyTheRest`, which also fails on `4e7be89`; `repository`: `TestDeletionNeverDamagesAConcurrentAdoption` |
| A restore that failed between two batches of indices could not be repeated | It continues, below | `TestRepeatedRestoreCreatesTheRemainingIndices` |
| The script that undoes wrong deletes sent no body. Its test had a `request` function of its own | The documented function takes `@FILE`, and the test uses it | `TestRecoveryFromMistakes` |

Two earlier fixes had no proof. `TestCoordinatorReportsTheStoredResult` is new, and fails when the coordinator reports success without reading the stored result.
`TestInterruptedCleanupsContinueEachOther` fails when a cleanup ignores the recorded position.

## Adopting the files of a failed snapshot

| Option | Verdict |
|---|---|
| Wait without a limit | The snapshot never fails, so its policy starts no other, and other failures still repeat everything. Not built |
| The start record names the failed snapshots | Each shard's upload would read that record, which grows with the indices. Not built |
| A marker in the shard's directory, written before the check of the owner | Chosen. It costs two or three requests for a shard that has something to adopt |

A cleanup now leaves a failed snapshot's files until its deletion, and a policy keeps eight failed snapshots instead of one. Adopted files are read back like other reused ones.
Deleting a snapshot without a result from a full repository removed its files by prefix, which would have included adopted ones. It now searches like a cleanup.

## A restore that fails halfway

The indices can have 16 MiB of settings and a request 2 MiB, so one request cannot create them all. A rollback would fail for the same cause as the restore, and never runs after a crash.
So a cluster setting names the request until its last batch, and the same request continues. Any other is still refused. The limit of the metadata is now checked before the first batch.

## Partitions by size

**Correctness.** With a limit of 200 KiB, one shard took about 100,000 random writes and deletes. The feed, an export and four restores equalled the model, and `_forcemerge` erased a document of an old partition.
A retention of 10 s that was set later first expired documents after 10.2 s. The simulator passed 20,000 seeds with a limit of 40 bytes; that setting is not committed.

**Bound.** That shard stopped at 32 closed partitions and 34 runs. By calculation, the default gives 11 at 13 GB, 26 at 100 GB and 32 from about 200 GB on. At 300 GB the open partition has about a third of the
shard, and a failover uploads that again. Without a retention no partition is ever removed, so deletions do not lower the count.

**Cost.** `BenchmarkLifecycle` with one copy of 4 million documents, a budget of 64 MiB and files in memory. The runs alternated on a busy machine. Times are CPU microseconds.

| Closed partitions | A create's lookup | A history | A write, with its merges | Stored bytes per document |
|---|---|---|---|---|
| 0 | 1.8, 1.7, 1.5 | 56, 54, 47 | 14.0, 13.7, 12.4 | 198 |
| 8 | 2.4, 1.4, 2.4 | 62, 70, 68 | 12.6, 12.5, 12.1 | 120 |
| 32 | 5.3, 5.2, 5.0 | 113, 119, 108 | 13.6, 13.8, 13.6 | 126 |

So lookups do slow down: at the bound a create's takes three times as long, and a history twice. The benchmark's parcels span more partitions when there are more. A whole write costs no more. The default stays.

## Left

- A listing holds all snapshots' records in memory, outside the budget. By estimate that is several MB per snapshot of 10,000 indices. Deletion markers are never removed.
- The check for a missing mount needs one known backup and cluster version 3. On several machines a first snapshot there stalls and fails; on one it succeeds.
- If a full repository refuses the marker of a deleted snapshot without a result, files that were adopted from it outlast the snapshots that use them.
- A cluster's policy does not know that another cluster is restoring a snapshot.
- The 10 GB shard and the restore at the documented limits were not run again.
