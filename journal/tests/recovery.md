# A test of recovery, salvage and retention

This is a model-run test on real processes and in the packages' tests. The machine's load average was 90 to 180 on 32 cores, so times say little.

## Finds

| Find | Result |
|---|---|
| `salvage` revived deleted and expired documents | [Fixed](../bugs/salvage-trusts-staged-tables.md) |
| After `accept-data-loss` and a restart of its log copy, `status` advised starting a node that had only an empty member | It now advises repeating the command |
| No test noticed if an erased segment kept its bytes for reuse | It has a test and a mutation. The code was right |
| The manual's bound for a deleted document in the logs ignored segments that close early | Corrected. `_forcemerge` was not affected |

## What held

| Subject | Method | Count |
|---|---|---|
| Reused segments | `TestRandomBatchesInReusedSegmentsSurviveFaults`: three power losses and four corruptions per batch, with repetitive documents, growth and erasures | 150 seeds of 300 batches |
| The same in `chaos` | The active segment was a reused one in 612 of 1,200 samples of the first run | 79 and 152 faults |
| `GENERATION.previous` | Lost, truncated or from another segment after a crash: the copies counted as damaged and were rebuilt. With the file intact, none did | 6 and 40 crashes |
| Rollback | Crashes and stops of all processes, alternating with release 0.4.0, then finalized. Most writes had no replica | 23 restarts, 39,000 writes |
| Erasure | A search of every file for a replaced value, after crashes and stops | 12 rounds |
| Incremental rebuilds | Crashes, old disks, changes of the retention, purges, force merges and snapshots, with a model of each key and `verify` after each round | 5 runs, 3 of them with `-race` and 32 shards. The first two had over 670 transfers with a base |
| The same after a fork | `accept-data-loss` or two old disks, then other writes and the return of the diverged copies | 15 forks |
| The same in the engine | `TestRepeatedIncrementsWithPartialExpiryMatchModel` | 250 seeds of 6 rebuilds |
| Stripes | Those runs, and `chaos` with `-race` and 24 shards | No report |
| Log copies | No command, `accept-data-loss`, `recover-cluster` or a cut-off survivor; from a base copy or a rebuild on the log copy's node; then a restart of the log copy, the chosen node or all, or the survivor's return | 41 combinations kept every write |
| Snapshot floor | A crash or pause of the leader, a majority, a node or everything during a snapshot of 400 shards, then a restore | 10 of 10 complete |

With 3,000 shards on 6 nodes and 4 cores, a snapshot took 7.9 to 12.6 s with the floor, and 3.2 to 9.6 s without it, in three runs each. The floor added about 4.6 s of CPU time on the nodes together, and 1.7 s on the controllers.

## Not changed

- If the chosen node is lost between `accept-data-loss` and its fetch, the other base copies are already kept copies, so `status` offers only an empty shard. `salvage` of one of them and the log copy, and an import, gave back every document.
- If the survivor is cut off from the nodes only, a rebuild that has just installed its snapshot does not take over. The shard waits for the link or for a base copy.
- An empty rebuild counts as a kept copy in `status`.
- One write beside a log copy got a 500 after its timeout, while the machine was overloaded. The logs show no cause, and 24 repetitions did not show it.
- A `_forcemerge` took over 60 s with `-race`. Later slow ones were waiting for their merges, before [the fix of the pacer](speed-work.md).

## Second reading

| Changed test | Verdict |
|---|---|
| `internal/wal`: smaller entries, the spare's filler or fingerprints, `TestTrimUnusedSpace`, and the log's mutations | As strict. All mutations are detected |
| `TestNoWriteTouchesBlockOfSyncedEntry` | Stricter. It covers only new segments |
| `TestCrashAtEveryFileOperation` | It reached reused segments, and now requires that |
| The exemption in `checkApply` for seed 28840 | Wider than its cause. It now applies only to simulations with restores |
| `hasUnsavedAcceptance` and `isStranded` | Stricter, except that a finalized cluster is now exempt for a directory that is already known to be old |
| The scenarios for the two scripts on log copies | As strict. They have the same schedules, and also compare the documents |
| `TestOldDisksDoNotServeWithoutTheWritesOfASnapshot` | As strict. It fails without the floor. It forbids the fork, so it needs no feed consumer |
