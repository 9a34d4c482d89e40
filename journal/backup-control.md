# Ordering, scheduling and reporting backups

## Problem

A restore and a deletion of one snapshot each checked their own copy of the cluster state, and both could succeed. Nothing scheduled a snapshot or reported a failed one.
A restore sent all users in one request of at most 2 MiB, and took a minute for 3,000 nearly empty shards.

## Ordering a restore and a deletion

| Option | Verdict |
|---|---|
| A restore locks its snapshot in the state first | The lock outlives a crashed request, so it needs a lease or an owner. Not built |
| The state keeps the ids of deleted snapshots | Unbounded, or wrong past its bound. Not built |
| The state lists deletions until the location records them, and counts them | Chosen |

The list alone is not enough: a restore can find the snapshot, and commit after the deletion has left the list. So it carries the count that it read before it looked, and
looks again after a conflict. The count is global, because two repositories can name one location. A policy's deletions carry it too. Otherwise a user's deletion of the
newest snapshot and the policy's deletion of the one before could leave none.

The live node with the lowest id executes deletions and cleanups as jobs of the state, so they outlast their request. Cleanups stay concurrent with snapshots, since the
[protocol in the repository](backup.md#deletion-without-locks) must hold across clusters anyway. Before cluster version 3 the earlier commands are used, with their race.

Version 2 started and ended a snapshot by replacing the repository's whole record. With 10,000 indices a task has about 600 KB, so starting a third would exceed a request. Version 3 has
an operation for each change.

## The schedule

A policy is part of its repository's record. The start of a run commits together with its task, conditional on the policy's revision, so two coordinators start one run. A crash before that
commit leaves a start record, which the policy deletes later. Nodes evaluate the cron expression and store the next time, so the state machine needs neither a clock nor time zones.
The library is `netresearch/go-cron`, a fork of `robfig/cron` that runs a time which daylight saving skips. Its default joins the two day fields with AND, so `DowOrDom` is set.

"Overdue" was first to mean a missed period, which for a nightly policy tolerates a backup of two days. It is now `time_limit` after the scheduled start. The default of 4 hours is three
times the [projected](backup.md#projection-for-40-tb-on-150-nodes) first snapshot of 40 TB.

The age of each index's last good backup comes from a listing after each snapshot or deletion, and each hour. Recording it at a snapshot's end would be cheaper, but wrong after a deletion, and
unknown after an upgrade.

## Restoring many shards

`TestRestoreAtSize`, on one machine with 32 cores and one disk, which other tests kept at a load average of 20 to 150. Each shard has three copies and two documents on average.

| 3,000 shards on 3 nodes | Restore, s |
|---|---|
| `4e7be89`, alternating with the last build below | 45, 31, 59 |
| One polling goroutine per node and batched reports, at a low load, where `4e7be89` took 30 | 28 |
| That, with all data in memory | 11 |
| Installations share a commit, and the end of one visits only its copy | 13, 16, 14 |
| Not kept: that with 32 shards at once instead of 8, alternating with 12, 16 and 14 | 7.4, 9.7, 7.2 |

The first guess, that thousands of polling goroutines were the cost, gained little. On a disk the cost was five fsyncs in sequence for each copy, under the engine's commit lock. The last
two changes were not timed separately. More shards at once would need buffers that a small memory budget lacks, to save seconds of a restore that takes hours.

At the limits (100,000 users, 10,000 indices, 20,000 shards, 6 nodes), the first attempt had not finished after 3.5 minutes. `EndInstall` applied the whole state again for each of a node's 10,000 copies,
which took most of the event loop's time, and the leader declared nodes down nine times. Each report also makes nodes save the whole state, so reports now wait for a twentieth of the restore's age.
The restore then took 99 s on the disk and 60 s in memory, one run each. The snapshot took 8 to 22 s in memory. The largest remaining cost is saving the state with its users, 27% of a node's CPU time.

This test also found a fault of the new upload, which reads the record stream twice at once. Both readers sorted one buffer in place, so some shards were stored out of order in a `SUCCESS` snapshot.

## Tests

All are in `tests/backup` unless a package is named.

| Fault | Test | On `4e7be89` |
|---|---|---|
| 20,000 users | `TestRestoreAtSize`; `httpapi/snapshots`: `TestInterruptedRestoreOfUsersContinues` | 400, request too large |
| A restore and a deletion at once | `TestEveryPairOfOperations`, `TestDeletionContinuesAfterAFailureAndARestart`; `core/cluster`: `TestRestoreAndDeletionExcludeEachOther` | The index stays red |
| `_all` or `*` | `TestSnapshotPatternDeletionNeedsTheSetting` | 200 |
| A read-only mount | `TestEveryNodeMustWriteToARepository` | `_verify` passes |
| A second cluster | `TestSecondClusterSeesARunningSnapshot` | `FAILED` |
| A failed snapshot | `TestFailedSnapshotIsAProblem`; `tests/browser`: `TestStatusPageShowsBackups` | No problem is listed |
| OpenSearch's cases | `tests/compatibility`: `TestSnapshotRESTSpec`. 22 of 23 pass, and one restores over a closed index | 15 pass |
| No schedule | `TestScheduleSurvivesFailoversAndRestarts`, `TestFailingScheduleKeepsTheLastGoodSnapshot`; `backup/schedule` | No such endpoint |

## A canceled listing stayed a problem

The audit of an upgrade failed once: `status` reported "list snapshots: context canceled" for five minutes. A paused node had lost the coordinator's role during a
listing, and committed that cancellation as a failure. Its successor waited only for new requests, or for an hour. A canceled job now commits nothing, and a coordinator
repeats its attempt when the record has a failure that is not its own. `TestCanceledListingCommitsNoFailure` and `TestListingReplacesTheFailureOfADeposedCoordinator` fail without those two changes.

## A run that never started was listed as failed

The audit stopped a policy 7 ms after its coordinator had written a start record. The revision then refused the task, and a minute later the listing showed a `FAILED` snapshot. The loss of the coordinator at that
moment does the same, although a failover may only delay a snapshot. Listings by pattern now omit a policy's snapshot that has neither a result nor a task that the state knows. Its exact name still finds it.

We did not let the coordinator delete such records: it would decide from a state that can be old, and could delete a running snapshot. The cost is that a policy without deletion conditions keeps them.
That includes the files of a run that failed while the repository was not writable, once a later run has replaced it as the policy's last.

That cost was underestimated, and the coordinator now deletes them; see [the later reading](round-reading-backups-and-feed.md).
