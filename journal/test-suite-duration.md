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

## The order of CI's steps

Each column is one run on 32 shared cores. The first had a higher load average, so the table overstates the gains.

| Seconds | Before | After | Change |
|---|---|---|---|
| The CPU-bound steps | 479 | 268 | Mutations build in parallel, and take 124 s instead of 479. The simulation under the race detector now ends last |
| `tests` | 408 | 374 | `tests/resources` starts first, and still ends last. Its memory workloads stay sequential, because they measure peaks |
| `race` | 522 | 305 | Without the simulation |
| All | 1,511 | 1,045 | |

## Merged tests

| Tests | Now |
|---|---|
| `TestNodeWithOutdatedStateServesWithoutControllers`, `TestCutOffNodeKeepsServingItsOwnShard` | `TestCutOffNodeServesEveryShard` makes the checks of both, with and without running controllers |
| `TestLoadSurvivesImmediateRestarts`, `TestLoadSurvivesRestartsOfTheWholeCluster` | `TestLoadSurvivesRestarts` injects both faults into one cluster |
| `TestSilentRackLosesNoWriteThroughGateways` | A case of `TestRackReturnsWithoutSnapshot`, which also requires that no snapshot is sent |

Others only look alike. The two tests of a node that missed an index's creation fetch the state through a pattern and through a name, and whichever ran first would hide the other.
The two full-disk tests have a real `ENOSPC` and a watermark. The bit-flip tests find the damage through a read and through the scrubber.
