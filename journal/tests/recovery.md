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

## Fixed later

| Find | Cause and fix | Test that fails without the fix |
|---|---|---|
| If the chosen node was lost between `accept-data-loss` and its fetch, `status` offered only an empty shard. `recover-cluster` had the same gap | The commands unlisted the other complete copies. They now stay recovering candidates. The promotion unlists them, so one with other entries still becomes a kept copy, and never catches up | The scenarios `log_copy_accept_data_loss_loses_chosen_node` and `log_copy_recover_cluster_loses_chosen_node` |
| A rebuild that had just installed its snapshot did not replace a survivor that was cut off from the nodes | The three causes below | `log_copy_survivor_cut_off_beside_rebuild`, without any one of the three |
| An empty rebuild counted as a kept copy in `status` | A kept copy needs an entry or damage, as for its deletion | `TestKeptCopyOfAnUnavailableShardIsNotCalledDamaged` |

1. Recovering copies were no candidates while the primary was up. This was the only cause that reading had found. Now the leader seals them first, and the primary and the log copies only after an answer.
   Until then the promotion has no timeout and blocks no other change, because its primary may work. `log_copy_survivor_cut_off_beside_empty_rebuild` fails without either rule.
2. No request reaches a primary that is cut off, so it asked for no other log copy. The leader then knew of one broken link only, and could not tell which node was at fault. A failed log copy is now replaced without a request.
3. An idle primary answered with the same position as its log copy. The leader took the first of the highest answers, so no candidate fetched. This also applied to base copies.

**The 500 remains unexplained.** One write beside a log copy got it after its timeout, while the machine was overloaded, and the logs show no cause. Neither 24 repetitions showed it, nor 3,862 more writes in eight clusters
that shared one core with 60 busy processes. It is the documented answer if a log copy's node stalls for the whole timeout and no other node is free. Cause 3 could also give it, if the load made the primary look isolated.
[A later test](recovery-and-full-disks.md) did not reproduce it either. [A third](repro-scripts.md#the-500) reproduced every symptom with a stalled disk on an overloaded node.

## Not changed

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
