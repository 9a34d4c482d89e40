# The duration of `go test ./...`

The goal is three minutes on 8 cores. All runs had a warm build cache, `-count=1`, and `taskset` on a shared machine.

| | Seconds | CPU seconds | Load average |
|---|---|---|---|
| Before, without the simulator, which did not build in that run | 298 | 1,353 | 45 to 120 |
| Twice the permits, with the long tests | 225 | 1,052 | 90 to 175 |
| After, two runs | 135, 121 | 610, 615 | 115 to 175 |

**Most tests waited for a permit.** Only four clusters could run on 8 cores, though one uses about half a core. Tests that held a permit for 2 s took a minute, and the four
cluster tests of `tests/clients` took 189 s. There are now 12 permits on 8 cores, each for 8 processes.

**These run only with `SYNCSET_LONG_TESTS`,** which CI sets: all scenarios but three, the audit's `faults` and `backup` runs, `TestLoadSurvivesProcessFaults`, `TestRebuildUnderLoad`,
`TestIndexDeletionReturnsDiskSpace` and `TestCorruptVersion1CopyBecomesDamaged`. The test with 80 nodes is in the timed step.

## The order of `.ci/run`

The figures are from a 32-core machine with a load average of 130 to 500, so they show proportions only. The whole script was not timed after these changes.

| Problem | Change |
|---|---|
| `go test ./...` started `tests/transfer` (217 s) almost last, so 5 slots needed 533 s for about 2,200 s of packages | The slowest packages are named first |
| Under the race detector, `internal/engine` had not ended after 623 s, and `internal/core/flowcontrol` took 273 s. The last parallel phase waited for them | They run in the first phase, the engine's tests in groups of 10 |
| A mutation's search ran until three seeds had failed, in case the first failures were not safety violations | It ends at the first violation. No search needs more than 1,251 of its 60,000 seeds |
| Random seeds first caught the withdrawn addition of a slow copy at seed 71,645 | A scenario catches it. Its first version did not, because the leader keeps only a shard's latest change, so it delivers the first request alone |

`tests/resources` stays serial: it measures peak memory, which depends on the CPU time that the garbage collector gets.

## Intermittent failures

| Test | Cause | Change |
|---|---|---|
| `TestBackgroundWorkFinishesBesideLiveLoad` | `_forcemerge` counts a copy that is out of sync as failed. Pausing a replica gives the same message | A retry was rejected, because it would also hide a wrong removal. [The request now waits for that copy](bugs/force-merge-fails-copy-without-reason.md) |
| `TestRecoverClusterUnderLoad` | It killed the nodes at most 160 ms after creating an index, and `recover-cluster` reported one copy as missing | A write to that index comes first |
| `TestFailoverAndFailback` | The checker required a conflict for a higher external version, which can follow the recovered change. That cause is inferred from one log | It accepts that for a write during the recovery only |
| `TestNoRouteExpandsItsBodyWithoutBound` | Under the race detector, a filter's steps after its deadline take 5.3 s of the 10 s allowed | The limit is 50 s there, and unchanged otherwise |
| `TestPostingsOfWriteBuffersAreBoundedAndCounted` | Under the race detector it needs 11 s of CPU time, and its flush exceeded the 20 s of `testutil.WaitUntil` on a busy machine | That timeout is 100 s there, and unchanged otherwise |

## Merged tests

| Tests | Now |
|---|---|
| `TestNodeWithOutdatedStateServesWithoutControllers`, `TestCutOffNodeKeepsServingItsOwnShard` | `TestCutOffNodeServesEveryShard` makes the checks of both, with and without running controllers |
| `TestLoadSurvivesImmediateRestarts`, `TestLoadSurvivesRestartsOfTheWholeCluster` | `TestLoadSurvivesRestarts` injects both faults into one cluster |
| `TestSilentRackLosesNoWriteThroughGateways` | A case of `TestRackReturnsWithoutSnapshot`, which also requires that no snapshot is sent |

Others only look alike. The two tests of a node that missed an index's creation fetch the state through a pattern and through a name, and whichever ran first would hide the other.
The two full-disk tests have a real `ENOSPC` and a watermark. The bit-flip tests find the damage through a read and through the scrubber.

## The scenarios under CPU steal

`tests/scenarios` took 1,010 s in a CI run with 48% steal. That run kept no other test's duration. We suspect the [fill without an end](bugs/force-merge-fails-copy-without-reason.md), which three tests share and which has no timeout.
Our emulations did not reproduce a long fill, so that is unproven. Every scenario already runs in parallel.

| Emulation on 4 cores, after that fix | Result |
|---|---|
| Real-time processes take half of each core, with `-parallel 3` | All pass. The longest takes 66 s |
| The same with `-parallel 5` | 270 s. `slow-node` got no verdict in 3 minutes, and `rack-and-stalling-disk` no log copy |
| SIGSTOP holds each server for about half of the time, in bursts of 8 ms | 336 s with `-parallel 5`. The longest that passes takes 135 s. It cannot run the scenarios that pause a node, because its SIGCONT ends their pause |
| The same in bursts of 25 ms, some of up to 1 s | Three scenarios do not become green within 3 minutes. Every node then has a real fault |

`slow-node` and `slow-disk` need verdicts that the leader withholds, by design, during a shortage of CPU time. A stalled disk is then noticed later too.
The three scenarios now run in the timed step, and require the reaction only if `testcluster.MonitorCPUShortage` has seen no shortage. Every check of the answers and copies always runs.

| Run | Result |
|---|---|
| Real-time processes take half of each of 4 cores, four times | All 12 pass within 22 s, and each sees the shortage |
| No shortage, and no verdicts in the server | `slow-node` fails. `slow-disk` failed one run of two. In the other the node was declared down, which moves its primaries too |
| The same for `rack-and-stalling-disk` | It passes: we had guessed wrongly that it needs a verdict, but primaries ask for log copies themselves. It fails without log copies |

Most of the remaining time was the wait for green under load, 57 and 113 s of the 180 s allowed. That was [a bug in the probation](bugs/cpu-shortage-prolongs-probation.md).

## With an empty build cache

For release 0.5.0 the limit is 5 minutes on 8 cores. These runs had a fresh clone, an empty build cache, downloaded modules and the user `nobody`, on a shared machine. All passed.

| | Seconds | CPU seconds | Slowest packages, seconds |
|---|---|---|---|
| Before, two runs | 242, 252 | 1,537, 1,588 | `backup` 124 and 127, `operations` 94, `faults` 82 and 87 |
| With two backup tests of 40 s behind `SYNCSET_LONG_TESTS` | 249 | 1,560 | `operations` 79, `faults` 72, `engine` 71 |

The change halved `tests/backup`, and gained nothing overall: CPU time alone accounts for 195 s. Some other processes shared the cores in the last two runs.
