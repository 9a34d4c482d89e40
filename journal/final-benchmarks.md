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
