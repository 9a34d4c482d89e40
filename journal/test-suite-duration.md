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

## Merged tests

| Tests | Now |
|---|---|
| `TestNodeWithOutdatedStateServesWithoutControllers`, `TestCutOffNodeKeepsServingItsOwnShard` | `TestCutOffNodeServesEveryShard` makes the checks of both, with and without running controllers |
| `TestLoadSurvivesImmediateRestarts`, `TestLoadSurvivesRestartsOfTheWholeCluster` | `TestLoadSurvivesRestarts` injects both faults into one cluster |
| `TestSilentRackLosesNoWriteThroughGateways` | A case of `TestRackReturnsWithoutSnapshot`, which also requires that no snapshot is sent |

Others only look alike. The two tests of a node that missed an index's creation fetch the state through a pattern and through a name, and whichever ran first would hide the other.
The two full-disk tests have a real `ENOSPC` and a watermark. The bit-flip tests find the damage through a read and through the scrubber.
