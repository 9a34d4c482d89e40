# Reading of backups and the feed (model-labelled)

A model that wrote none of this code read its changes since `4e7be89`, as of `714f834`. It found no way to lose a write or to get a wrong document. All its findings are in backups.

## What was read

- **Whole files:** `backup` with `repository` and `schedule`, `httpapi/snapshots`, the snapshot, policy, restore and age commands of `core/cluster`, `core/feed`, the feed's handlers,
  its part of `core/replication` and of the engine, `service/feedwatch`, `recovery` with the engine's staged installation, `background`, `scrub`, `engine/table` and `examples/consumer.py`.
- **Diffs:** the rest of `service`, and the hand-written codecs of `core/protocol`.
- **Tests:** all of `tests/backup`, and the changes in `tests/transfer`, in `tests/upgrade` and in most of the tests of the packages above.
- **Not read:** generated code, the scroll and export handlers, the commands in `tools/transfer`, the standby's pages and promotion, and the small changes in `table_test.go`,
  `age_pause_test.go` and `global_state_test.go`.

A search for repeated code found only imports, constants and test setup here. Every exported function of these packages, `core/cluster` and the handlers of the feed aside, has a caller or implements an interface.

## Fixed

| Fault | Fix | Test |
|---|---|---|
| A deletion by pattern skipped abandoned runs, and `a,b` got a 404 if `a` was one | Only a listing omits them, and only those that it does not name | `TestOnlyListingsByPatternOmitAbandonedRuns` |
| An abandoned run kept **every file of the previous snapshot** after that was deleted, since it has no result and so might still reuse them. A repository that listed no snapshot could hold a whole one for ever, erased documents included | The coordinator deletes abandoned runs | `TestAbandonedRunKeepsNoFileOfADeletedSnapshot` |
| Deleting a snapshot while the next one ran was acknowledged, and left all its files until some later deletion | The end of a task requests a cleanup if a deletion was committed meanwhile | `TestDeletionDuringASnapshotFreesItsFilesAfterwards` |
| Each failing copy of a restore replaced the index's failure once a minute, and nothing cleared it before the whole index was restored | The state keeps the first shard's failure until that shard completes, and other shards send none | `TestRestoreKeepsTheFirstFailureUntilItsShardCompletes` |
| On a hung mount, each stalled call was abandoned with its thread, and repeated. By calculation, a restore reaches the runtime's limit of 10,000 threads, which ends the node, in about 20 hours | At most 1,000 calls per `--repository-path` are unfinished. Further ones fail as an outage | `TestHungMountBlocksABoundedNumberOfThreads` |

The first three tests and the last were seen to fail without their fix. The fourth fault was reproduced on three nodes, with 600 shards of three copies whose record files were all corrupt. In one run each,
a minute of retries caused 30 new cluster states before, and 3 afterwards. Once all files but one were repaired, both versions named the remaining shard.

[The earlier decision](backup-control.md) kept abandoned runs, because a coordinator with an old state could delete a running snapshot. It overlooked the parent's files. The options were:

| Option | Verdict |
|---|---|
| The coordinator stores a failed result | That frees the parent's files, but the run's own stay hidden. Not built |
| Each scheduled start raises `snapshot_deletion_count` | Frequent runs could keep refusing restores and expiries. Not built |
| The deletion names its state version, and is refused if a run has started since | Chosen; see `TestOldStateCannotDeleteARunAsAbandoned` |

While a policy is failing, its interrupted runs are listed as `FAILED` and kept, so that the next run can adopt their files.

The fix of the canceled listing already had its deterministic tests, in `backup/maintenance_test.go`.

## Left

All of these are from reading the code.

- A listing holds all snapshots' records outside the memory budget. They grow with the indices and not with the shards, and only administrators can list.
- A restore keeps the rate with which it started, and a repository cannot be changed during a snapshot. The manual now says the former.
- A snapshot of a standby shard that is `catching_up` can have part of an atomic group, and a restore does not warn of it. The manual now says so.
- Restoring a snapshot of format 2 is not refused while the cluster has nodes of `4e7be89`. Those cannot read its large parts, and retry until they are upgraded.
- A deletion between a snapshot's start record and its task still leaves the parent's files until the next cleanup.
- If 1,000 calls never return, even after a new mount, that node needs a restart. The error says so.
