# A test of background work and flow control

This model-run test covers uploads by former primaries, the pins and rates of rebuilds, [wider merges](../disk-bytes.md), and [the limit from the base latency](../base-latency.md).
It ran on four cores of a machine with a load average near 200, so its latencies show only large effects.

## Finds

| Find | Evidence | State |
|---|---|---|
| An upload outlasted the deletion of its index | The snapshot then contained that index, against the manual. `TestRunningUploadOutlastsAHandoffButNotItsSnapshot` has the case | Fixed |
| A transfer that waited for a slot of its *target* pinned the log | That is the usual wait after a node's return: each peer has four slots, and the target has four for all of them. `TestTransferStartsOnlyOnceItHasASlotOnBothNodes` | Fixed |
| A repair lost its guaranteed rate beside other jobs | It waited behind them at the shared limit, and got 29% of `--recovery-rate` beside three. It now takes whichever limit has the shorter wait. `TestOnlyARepairKeepsHalfOfTheRateWhileWritesAreSlow` | Fixed |
| [Probes delay requests with a high base latency](../bugs/probe-delays-slow-requests.md) | Waits of seconds and refusals on idle links | Partly fixed |
| [A returning node reads every table that it keeps](../bugs/returning-node-reads-all-tables.md) | Known, but it had no script | Fixed later |

## What held

- **24 snapshots under writes**, each with two faults of a primary: a pause, a pause while all other nodes restart, a drain that deletes its copy, or a restart. Every restore had all writes from before its snapshot,
  no part of a group, and no document or position that the source lacked. Two uploaders left 1.2 to 2.2 times the needed bytes in the repository, until a cleanup.
- **A rebuild** finished in 12 s under a saturating load, with 20 ms added to every sync. That is one run with small copies.
- **Graceful stops** under 3,000 saturating connections took 1.5 to 2.5 s, and no request failed. Before the change they took 1.4 to 1.5 s.
- **Slow disks** gave no wrong answer. With 30 ms per write and sync, the new limit kept up and the old one did not. With 100 ms neither did, and the new one was worse in both pairs of runs, which preceded the fix of the probe.
  After it, on a less busy machine, both kept up in one pair. The longest waits were 3.9 s with the new limit and 2.7 s with the old one.

## The cost of wider merges

48 copies each took 48 flushes of 3,000 scans, and were read after each flush. These are microseconds of CPU time in three alternating runs, with all tables open and in the page cache.

| Runs per small merge | Tables per copy | Lookup of a new parcel | Lookup of a parcel's next scan | Get | History | Write with its lookup, flush and merges |
|---|---|---|---|---|---|---|
| 6 | 5.0 | 1.9, 1.8, 1.7 | 5.5, 4.4, 4.3 | 26, 25, 23 | 82, 71, 73 | 11.6, 11.6, 11.0 |
| 16 | 8.3 | 2.4, 2.2, 2.1 | 6.9, 6.0, 5.8 | 28, 25, 24 | 115, 107, 106 | 10.7, 11.1, 10.2 |

So a create's lookup costs 20 to 35% more, and a history 45% more, while a write as a whole costs 6% less. A history here spans about 27 flushes, which is a bad case for small runs.

**The advice on descriptors is right.** Tables get an eighth of the limit, and the advice adds a quarter, so 48,850 is the figure for 4,885 tables. By calculation, 5 TB are about 47,000 tables, and ten more small runs
in each of 375 copies add 3,750. The unit's limit allows 65,536.

## Second reading

| Test | Result |
|---|---|
| The tests of the slow start, the repair rate, and the merges' rate, order and width | Each fails without its change |
| `TestTransferResumesWhileTheSourceWritesAndMerges` | It fails without the hold |
| The replacement of `backlog-stays-near-latency-target` | It is the script's test, and fails on the earlier limit |
| The replacements of `bulk-timeouts-pace-connections` and `slow-replication-throttles-jobs` | Both fail without their fix, but are narrower: one is a unit test, and the other reads the limit instead of timing a backup. Both scripts pass on the new code |
| `TestUnequalSendersShareTheCapacity` | It now requires 25% each and 98% together. It still passes on the earlier limit, whose shares were more equal at a delay of 3 ms: 45% against 30% |
| `TestProcessFollowsAHigherTargetBeforeItStarves`, which was deleted | `TestSenderWithTwiceTheTargetLatencyStarvesNoOther` has its case. The earlier limit fails it with 14% |
| The test of a slow node | `TestSlowNodeDelaysNoOtherShard` replaces it, adds fast reads and bounds the latencies. The earlier limit fails it |
| The engine's helper that merges six runs | No random history reached a merge of 16. `TestSmallRunsOfTheDefaultCountMergeIntoOne` compares two with the model |

## Not covered

S3 with two uploaders, copies above 50 MB, tables that cannot stay open, TLS under overload, and the throughput of batches beside single requests.

`chaos.Network.AddDelay` sleeps after each read of 32 KiB, so it also limits the bandwidth. The runs on probes used a proxy that only delays.
