# A test of the busy event loop and of the evidence of isolation

This model-run test covers [the changes for CPU time](../cpu-time.md) and [the rule that isolation needs unanswered pings](../false-isolation.md). The machine was heavily shared, so only counts and large differences mean much.

## Found

**The log's doubled buffer skipped the size that the writer keeps.** The writer discards a buffer above 4 MiB. Growth by `append` passed that capacity at a batch of 3.3 to 3.8 MiB, but the doubling passed it from 2.2 MiB on, depending on the entries' sizes.
The next batch then grew a new buffer on the event loop. Capacities are now powers of two, so batches up to about 4 MiB keep theirs. The cost is that a batch of 6 MiB allocates about 16 MiB, by calculation, instead of the measured 12 MiB.
`TestBatchBelowTheIdleLimitLeavesAReusableBuffer` fails without the fix. A first attempt, which only capped the doubling, copied 19 MB for a full buffer and failed the existing test.

No wrong answer, lost write or data race was found.

## The request path

| Attempt | Result |
|---|---|
| A build with `-race` that changes the offloading of reads and the fork threshold at random every 20 ms, with 1 MiB segments. 17 pauses, restarts and partitions, and a check of 53,841 requests for linearizability | No violation or race; all copies match |
| That build with documents of 8 KB, batches, updates and multi-gets | Nothing lost, stale or wrong; no race |
| The unchanged code with `-race`, saturated by 500 connections | The same |
| 32 connections with batches of 4 MB, and `--memory-budget 256MiB`, three runs | Peak resident memory of 232 to 256.03 MiB, so without headroom. One run of 0.4.0 had 210 to 227 MiB, at less than half the rate |
| `GOMAXPROCS` of three nodes at 6,000 requests/s, with and without six competing processes | Always 3 |
| `GOMAXPROCS` of one node that only reads and lacks CPU time | Between 1 and 3, with 0.6 to 1 changes per second. Without the sample of waiting goroutines it stayed at 1 |

The last row is a slow oscillation: the policy grows on waiting goroutines, but shrinks on CPU time, which a contended host understates. We did not measure its cost, and left it.

By reading, a loader returns to its pool after its helpers have ended, and results do not point into it. Only the writer goroutine uses the aligned buffer, and each write of filler ends before its buffer is pooled.
`TestOnlyABusyLoopPassesCachedReadsToWorkers` and `TestHungReadsOfABusyLoopAreNoticedAndDelayNoCachedRead` are new. The first fails if reads are not offloaded, if lookups are, or if an iteration does not dispatch a partial task.

## Isolation

Three nodes, a controller and a gateway ran in a network namespace, and one node's links to its peers failed. The control was the same code with the earlier rule. No acknowledged write was lost, and no request failed.

| Fault | Longest wait, s | With the earlier rule |
|---|---|---|
| Dropped in one direction, in both, or reset | 1.9 to 2.0; 0.7 with only two clusters on the cores | 1.9 to 2.1 |
| Only large packets dropped, also with jumbo frames and pings that fit | 1.9 to 2.1; 0.7 likewise | 1.8 to 2.0 |
| 40% loss | 1.9 | 1.9 |
| 30 kbit/s; 200 kbit/s | 1.9 to 2.0; 2.4 to 3.7 | 1.0 to 1.8; 4.9 to 5.4 |
| 1 Mbit/s with documents of 100 KB | 6.1 to 7.5 | 6.2 to 6.7 |
| One rack of six nodes, dropped in one direction or reset | 0.8 | 0.8 |
| Four mixtures with 0.4.0, and a cluster just finalized; dropped in one direction | 0.7 to 2.0 | |

Waits of 1.9 s also occur in 0.4.0. They match the tripled timeout of a node that is short of CPU time, and most runs had six clusters on four cores.

## Second reading

**The failover tests that now report silence are as strict as before.** Thirteen mutations of `isolation.go` had the same results with the new rule and with the earlier one, so no test passes only because a report of silence is missing.
Four were detected. `TestRecoveringCopyIsIsolatedOnlyByLastingSilence` and `TestOneSilentReplicaDoesNotMakeItsPrimaryIsolated` detect three more, among them the new condition for a blocked recovery.
The package's tests, except three long ones that were skipped, still pass without `removesAllReplicas`, `observer.hasSymptom` or `isRecoveryBlocked`. The margin and the stalled disk in `hasWorkedSince`, and the delay for a single rack, survived the tests of isolation, and were not run against the rest.

**The checker's exemption for an abandoned restore hides no bug that we could find.** In seed 4,300,960 the unlisted copy applies two no-ops of its own attempt, and serves nothing. The checks resume at the same instant, from the listed copy on that node.
`checkBranch` precedes the exemption, and a copy that a recovery has chosen is listed, so it is not exempt.

## Not covered

A hung disk under a busy loop was tested only within one process. TLS, more than four cores per node, and a hypervisor that steals time were not tested.
