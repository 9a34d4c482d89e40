# The benchmarks of 0.5.0

[The manual](../docs/benchmarks.md) has the summary. This page has every run. [The earlier figures](benchmarks-before-0.5.0.md) came from about twenty commits, so no target could be judged on one version.

## Decided before the runs

```sh
benchmarks/release.sh /tmp/release build build-old-versions install-peers touch-memory
benchmarks/release.sh /tmp/release STEP    # three times for each step
```

- Every run is reported, and none is repeated for a better figure. A ratio between versions compares medians. A bound on a latency, a lag or a rate must hold in every run.
- One generator, that of the measured commit, drives all versions. `c6ed4e5` has no retention, so its index has none, which spares it work. It also has no atomic groups, and treats them as ordinary batches.
- "Saturating single requests" means `peak` on 4,000 connections.
- The standby's cost is that of `BenchmarkSourceCost`, since `BenchmarkSlice` [has a bias](standby.md#the-sources-cpu-time-and-a-catch-up-from-beyond-the-log). Every phase's lag counts, and every catch-up after an outage.
- The searches run with a memory budget of 8 GiB, the size of OpenSearch's heap, because they still took seconds with the default of 1 GiB on this small disk. The first search after the fill is reported apart.
- An hour of machine time was available. So the slice has 110 s of load and 1.5 GB per node, instead of 300 s and 10 GB. A miss there is a miss, but a pass would not prove the target.

## The rehearsal

One run of most steps, at `7cbba80c`, tested the script. These figures do not count, except OpenSearch's searches, which do not depend on our code.

| Step | Seconds that the cores waited for their host | Result |
|---|---|---|
| `latency`, `roofline` | 313 | p50; p99 on six nodes: `c6ed4e5` 3.39; 13.3, 0.4.0 9.47; 276, new 2.54; 6.9 ms. On twenty: 0.4.0 13.2; 34, new 12.4; 41 ms. The roofline had 3.9; 6.9 ms |
| `saturation` | 134 | Thousands per second of `c6ed4e5`, 0.4.0 and the new code: singles 152, 68, 202; batches 148, 84, 164; busy parcels 42, 19, 128 |
| `standby-cost`, `standby` | 3 | Lag 0.29 to 0.44 s; cost -2.8%; catch-ups 68,000, 114,000 and 88,000 writes/s; promotion 0.37 s |
| `slice` | 2 | p99 of single writes: 88 ms healthy, 189 with the zone down, 122 after its return; longest wait 469 ms |
| `index-cost` | 1 | 191,000 writes/s without the indexes, and 150,000 with them. On 24 shards 43 µs per write, and 259 in OpenSearch |
| `opensearch-cpu-time` | 1 | CPU time of an order: 1,663, 1,713, 1,621 ms. Of the newest 100: 3,449, 3,542, 3,191 ms |

The first runs on a new machine waited a hundred times longer for the host than the later ones, as [earlier series](standby.md#three-more-runs) had. The probable cause is that the host allocates a guest's memory at its first use.
The step `touch-memory` therefore precedes the runs.

With it, the first run of a second rehearsal, at `9ed404d7`, waited 1 s. Its searches had a p99 of 34 and 51 ms. Writes had one of 3.9 ms alone and 3.6 and 2.9 beside floods, and of 2.7 alone and 5.5 beside a build.
`overload` gave 0.84, 0.74 and 0.43, and a crashed rack 75 ms through gateways. The peers only ran for half a second per row, to test their installation.

## The first series: `30401c1f`

One machine ran `latency saturation`, `standby-cost standby` and `slice` three times in that order, and then `roofline double-slice`. Its cores waited 20 s for their host in the first run of `latency saturation`, 8 s in the second, and at most 3 s in any other run.
No run lost a write or gave a wrong answer. A cell lists the runs in order. **Bold** marks a missed target.

### Latency and saturation

| `latency` | `c6ed4e5` | 0.4.0 | 0.5.0 | To 0.4.0; target |
|---|---|---|---|---|
| 6 nodes, 120 shards: p50, ms | 2.93, 2.80, 2.42 | 7.30, 6.88, 5.15 | 2.86, 2.88, 2.16 | **0.416**; 0.4 |
| p99, ms | 9.54, 7.14, 6.08 | 18.43, 14.91, 12.29 | 8.83, 7.42, 5.66 | 0.498; 0.5 |
| Requests per CPU-second | 1,738, 1,720, 1,858 | 1,926, 1,942, 1,990 | 1,890, 1,897, 2,186 | **0.977**; 1 |
| 20 nodes, 3,000 shards: p50, ms | | 12.61, 12.42, 11.26 | 3.98, 3.46, 3.33 | 0.279; 0.3 |
| p99, ms | | 23.94, 22.02, 20.48 | 12.74, 11.71, 10.82 | 0.53 |
| Requests per CPU-second | | 959, 961, 993 | 932, 931, 953 | **0.970**; 1 |

The first three ratios are closer to their targets than the runs are to each other.

| `saturation` | `c6ed4e5` | 0.4.0 | 0.5.0 | To 0.4.0; target |
|---|---|---|---|---|
| `peak`, operations/s | 187,212, 175,139, 187,898 | 120,876, 123,066, 138,420 | 206,789, 198,435, 207,704 | **1.68**; 2 |
| Per CPU-second | 12,106, 11,544, 12,306 | 11,300, 11,292, 12,466 | 11,343, 10,969, 11,466 | 1.00 |
| p99, ms | 36, 40, 37 | 53, 54, 47 | 35, 37, 35 | |
| `depot-batches`, operations/s | 189,140, 162,191, 176,244 | 144,731, 130,942, 141,671 | 183,767, 158,712, 159,166 | **1.12**; 2.5 |
| Per CPU-second | 25,044, 24,006, 25,957 | 28,452, 28,435, 28,721 | 24,534, 23,026, 24,426 | 0.86 |
| p99, ms | 54, 56, 51 | 60, 66, 63 | 57, 58, 56 | |
| `busy-parcels`, operations/s | 46,388, 45,335, 56,604 | 22,097, 18,081, 23,357 | 138,181, 128,609, 128,707 | 5.8; 3 |
| Per CPU-second | 3,492, 3,126, 3,510 | 3,628, 3,449, 3,987 | 13,239, 12,630, 13,436 | 3.6 |
| p99, ms | 74, 84, 61 | 93, 101, 88 | 16, 22, 22 | |
| `peak` on 2 cores per node | | | 81,661, 76,988, 83,632 | |
| On 4 | | | 149,184, 139,416, 152,466 | |

**The first working version is about as fast as this one**, except for busy parcels, and its batches are 11% faster. So this release has mostly regained what the fixes up to 0.4.0 had cost.
The batches use only 6.5 to 7.5 cores, and all versions end between 130,000 and 190,000 writes/s, which suggests the shared disk as their limit. That was not measured here.

### The slice

Each cell has the p99 in ms of the three runs. The targets are 50 ms for each p99, 200 for the worst second, and 300 for the longest wait.

| Class | Whole run | Healthy | Zone down | After its return | Worst second | Longest wait |
|---|---|---|---|---|---|---|
| Singles | **68, 61, 63** | 36, 31, 31 | **102, 55, 84** | **72, 75, 64** | **216**, 148, 171 | 258, 206, 214 |
| Groups | **67, 61, 62** | 37, 32, 32 | **93, 53, 82** | **72, 74, 64** | **219**, 146, 163 | 253, 198, 219 |
| Busy groups | **65, 61, 60** | 37, 31, 31 | **82, 53, 79** | **73, 74, 61** | **209**, 132, 139 | 249, 172, 166 |
| Batches | **77, 69, 70** | 42, 35, 36 | **102, 63, 96** | **87, 84, 73** | **239**, 193, 196 | 256, 207, 203 |
| Reads | 37, 30, 33 | 32, 28, 24 | 47, 30, 33 | 38, 31, 37 | **202**, 151, 176 | 250, 198, 220 |
| Busy reads | 34, 29, 30 | 31, 26, 23 | **52**, 31, 31 | 34, 30, 32 | 184, 137, 151 | 213, 137, 152 |
| Cold reads | 42, 33, 36 | 34, 27, 25 | **61**, 32, 44 | 41, 36, 38 | **210**, 151, 177 | 229, 189, 212 |

The p50 was 9.2, 7.6, 8.5 ms, at 5,225, 5,415, 5,371 operations per CPU-second. The backup took 25, 19, 22 s, and the zone was in sync after 26, 27, 27 s, still under load. A node's memory peaked at 848 MiB of its 1 GiB.

One run of `double-slice` offered 87,500 writes/s for 40 s, with 0.6 GB per node, and **carried 77,748**. Every request completed, the last 5.2 s after the end. The target is a p99 of 100 ms.

| p99, ms | Whole run | Healthy | Zone down | After its return |
|---|---|---|---|---|
| Singles | 6,324 | 451 | 3,408 | 6,357 |
| Groups | 3,539 | 234 | 2,212 | 3,555 |
| Batches | 228 | 189 | 387 | 212 |
| Reads | 2,769 | 289 | 285 | 2,785 |
| Cold reads | 170 | 130 | 213 | 170 |

Nearly all of the seconds are waits for one of the class's connections: the generator's send delay had a p99 of 6.2 s. The disk wrote 390 to 835 MB/s.
Directly before it, `roofline` moved 88,004 writes/s for 20 s, with 1,000 bytes of log and 1,000 of tables for each copy, at a p50 of 3.3 ms, a p99 of 5.0 and a longest wait of 116. **So it does not show that the disk prevents this rate.**
It has no TLS, reads, backup or client connections, so it does not rule out the eight cores that the generator shares with the gateways. The highest rate with a p99 of 100 ms was not searched for.

### Standby

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Lag, p99 of each phase, ms | 306, 304, 282, 285 | 323, 281, 295, 285 | 303, 278, 288, 306 | 1,000 |
| `standby-cost`, µs per write: with, without, with | 231, 216, 173 | 247, 229, 236 | 237, 220, 190 | |
| Added | -6.6% | 5.7% | -2.9% | 15% |
| Added in `standby`, which does not count | -0.5% | 16.5% | 0.9% | |
| Catch-ups, writes/s | 92,766, 105,733, 106,551 | 101,065, 106,355, 107,016 | 108,174, 109,899, 104,447 | 87,500 |
| From the source's loss to acknowledged writes, ms | 357 | 327 | 339 | 5,000 |
| Missing until `--recover-tail`: the last ms | 111 | 103 | 112 | 1,000 |
| Writes that it applied; conflicts | 4,415; 0 | 5,100; 0 | 5,954; 0 | |

The phases with the replicator differ by up to a quarter, so its cost is rough. Against only the first phase it is 6.8, 8.0 and 7.9%.

## The second series: `62cc8852`

The search path changed after `30401c1f`, as did `verify` and the return of a slow node. The path of writes and of other reads did not.
Another machine ran `searches index-cost` three times, `search-cpu-time small-budget-searches` and `peers` once, and `racks overload` three times. Its cores waited 22 s for their host during `peers`, and at most 7 s in any other run. No check of an answer failed.

### Secondary indexes

| `searches`, each run with its own fill | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Fill, writes/s | 384,356 | 380,911 | 349,810 | |
| The first search, ms | 340 | 294 | 334 | |
| An order: p50; p99, ms | 18.5; 33.6 | 17.1; 61.8 | 18.3; 35.5 | 100 |
| The newest 100: p50; p99, ms | 33.3; 50.8 | 32.0; 82.8 | 33.6; 68.9 | 100 |
| p99 of writes, ms: alone; beside a flood of the newest; of orders | 4.2; 4.0; 3.7 | 4.0; 4.1; 3.7 | 4.6; 3.9; 3.5 | 1.5x |
| Searches per second of those floods | 58; 119 | 63; 114 | 62; 118 | |
| p99 of writes, ms: alone; in the first 5 s of a build | 3.5; 4.2 | 3.6; 4.2 | 3.7; 4.0 | 1.5x |

With a budget of 1 GiB, one run filled at 148,376 writes/s with 4.6 million refusals. Orders and the newest scans then had a p99 of **291 and 8,358 ms**, and in a second pass one of **243 and 167 ms**.

| `index-cost` | Runs | Ratio; target |
|---|---|---|
| 375 shards, writes/s without secondary indexes | 220,600, 205,804, 193,860 | |
| With two | 173,721, 179,423, 159,103 | 15.6% fewer; 20%. The pairs differ by **21.3**, 12.8 and 17.9% |
| µs per write: without; with | 46.0, 46.2, 48.0; 61.6, 55.2, 61.4 | 1.33 |
| 24 shards with two, µs per write: ours; OpenSearch's | 41.7, 37.8, 41.7; 265.9, 272.5, 285.9 | 6.5; 5 |

OpenSearch's 1.5 million writes include the warm-up of its JVM.

| CPU time of a search, ms | `search-cpu-time` | OpenSearch, in the rehearsal | Ratio; target |
|---|---|---|---|
| An order | 126, 85, 103 | 1,663, 1,713, 1,621 | 0.06; 0.5 |
| The newest 100 | 138, 129, 178 | 3,449, 3,542, 3,191 | 0.04; 0.5 |

Each store was filled once, without replicas, and searched three times at 2 searches a second. They did not alternate, and had different machines of one type. OpenSearch had no force merge.

### Peers

The servers shared 12 cores, for three rounds of 3 s per row. The target is 10 for both kinds of writes. Earlier releases had required 3 for gets, 5 for histories and 3 for the p99.

| Per CPU-second | 0.5.0 | OpenSearch 3.5.0 | MongoDB 8.3.7 | To the better one |
|---|---|---|---|---|
| Single writes | 11,143, 10,165, 11,409 | 1,285, 1,232, 1,704 | 1,219, 1,097, 956 | **8.67, 8.25, 6.69** |
| Batches of 500 | 59,227, 50,628, 61,507 | 13,695, 13,713, 12,839 | 9,677, 6,398, 5,776 | **4.32, 3.69, 4.79** |
| Gets | 19,490, 23,078, 19,551 | 4,217, 5,037, 5,735 | 4,870, 5,028, 4,570 | 4.00, 4.58, 3.40 |
| Histories | 12,597, 13,077, 12,893 | 1,372, 1,663, 1,753 | 3,600, 3,556, 3,344 | **3.49, 3.67, 3.85** |
| p99 at 7,418 writes/s, ms | 3.6, 2.9, 19.5 | 50.9, 8.3, 8.1 | 11.8, 36.1, 94.2 | 3.22, **2.83, 0.41** |

### Racks and overload

| Longest wait, ms | Clients of surviving nodes | All clients, with a timeout of 500 ms | Through three gateways | Target |
|---|---|---|---|---|
| A rack crashes | 84, 85, 75 | 84, 85, 75 | 71, 63, 69 | 100 |
| A rack goes silent | 163, 151, 157 | 1,516, 1,518, 1,518 | 147, 154, 161 | 250 |

No healthy node was declared down. A client of a silent node waits for its own timeout, once for each silent node that it tries.

| Clients' timeout | Capacity, requests/s | Share that is served at twice that | Target |
|---|---|---|---|
| 5 s | 54,121, 59,959, 46,655 | **0.82, 0.80**, 0.92 | 0.9 |
| 300 ms | 59,625, 52,671, 49,875 | 0.74, 0.76, 0.73 | 0.7 |
| 300 ms, with TLS | 53,761, 48,899, 46,391 | **0.54, 0.50, 0.42** | 0.7 |

## Not measured on this code

One slow machine, a hot shard, rebuilds, the change feed, backups at size, the standby's catch-up from beyond the log, and the peers with more data than memory have only [earlier figures](benchmarks-before-0.5.0.md).
[The 24 machines](where-the-time-goes.md#the-code-of-the-release) ran `5d8b6075`, which lies between the two series. The fixes after `62cc8852`, up to `b335e493`, concern nearly full disks and unlisted copies.
