# The rate that a machine sustains

This entry comes from the unreleased commit `79917b8`. [Its port](full-nodes-port.md) says which of its changes today's code has.

The target was 2.25 times the rate of `4e7be89`, for five minutes at a p99 of 100 ms. **No run shows that.** The best estimate is 1.7 times, from trials that all ended early. No trial of the new build lasted five minutes.

## Method

`benchmarks/machines --search-rates` ran three 8-core nodes with 450 copies each, TLS, `retention: 90d` and the `peak` workload on a schedule. The generators contain gateways of `d2b5476` for both builds, and omit HTTP.
A trial ends once 1% of one generator's planned requests have exceeded 100 ms. Rates are thousands of client writes per second, and each node stores all of them.
No ended trial had a lost, stale or wrong answer, with a read-back of 1%.

## Seven virtual machines

Each cell is one trial. A time limit cut off both searches: that of `d2b5476` after about 80 s at 115, and that of `4e7be89` after about 200 s at 55.

| Rate | `d2b5476`: seconds; p50, p99 in ms | `4e7be89` |
|---|---|---|
| 320 | 4; 848, 1,081 | |
| 280 | 9; 49, 350 | |
| 245 | 16; 45, 211 | |
| 215 | 64; 34, 191 | 5; 120, 313 |
| 190 | 35; 30, 262 | |
| 168 | 124; 31, 121 | 5; 82, 481 |
| 148 | **252; 28, 97** | 5; 60, 471 |
| 130 | 10; 23, 291 | 6; 2,540, 3,293 |
| 115 | | 16; 49, 1,516 |
| 100 | | 40; 41, 142 |
| 88 | | **147; 36, 120** |
| 77 | | 136; 27, 142 |
| 66 | | 13; 46, 399 |

**Steal time set the p99.** At 148 the median second had a p99 of 57 ms. In all but one of the 19 seconds above 110 ms, the hypervisor withheld 1.7 to 3.8 cores of a node or a generator. At 130 it withheld four of one generator's six.
The generators used two cores each.

**Profile** of a node at 148, which used 2.3 cores: the stripes 43%, of which lookups and reads are 16 points and applying 8; receiving 11%; the scheduler 8%; flushes 7%; workers' reads 6%; sending 4%; merges 4%.
The loop's own goroutine took 0.87 cores.

**Roofline.** The machines used 3.3 to 3.9 cores, so eight allow 310 to 360. Each sent 53 MB/s and wrote 94 MB/s; [the same traffic alone](twenty-machines.md#roofline) was carried at 240. The target is about 200.
The nodes keep up with that rate at a median of 34 ms, and only the tail misses.

## One machine of 32 cores

The data was in tmpfs. `4e7be89` sustained 90 for five minutes at a p99 of 85 ms, and failed at 110, 135 and 170. Directly before, the new build failed at 160 after 16 s, fell behind at 190, and was not tried lower.
That is worse than the release at 170. Steal time reached 12 cores, and the search followed a write and deletion of 50 GB that was meant to warm the memory. We suppose that this was the cause, because it did not recur
in three alternating runs of 7 s at 200 without steal time. These include the two alternatives, and no merges:

| | p50, ms | p99, ms | Node CPU per request, us |
|---|---|---|---|
| `4e7be89` | 51, 36, 34 | 108, 120, 73 | 28, 22, 22 |
| The new build, with a budget of 16 GiB | 17, 14, 15 | 51, 38, 27 | 32, 26, 27 |
| A budget of 1 GiB | 17, 15, 16 | 38, 46, 54 | 33, 30, 30 |
| `--loop-threads=1` | 20, 25, 28 | 86, 161, 145 | 24, 23, 23 |

**Lesson.** A descending search spends its time on late, narrow failures. Start with a rate that will pass.

## The remaining changes, each switched off

A throw-away build of `d2b5476` had one switch for each. The runs alternated on a machine whose load average ranged from 5 to 160, so only runs at the same position compare, and differences under 15% mean nothing.

| Change | Load; figure | With | Without |
|---|---|---|---|
| Frozen buffers are committed in rounds | 50 on a disk, 1 GiB, through a retention's first tick; longest commit, ms | 98, 346, 204 | **1,716, 3,345, 3,519** |
| Concurrent flush writers | The same; highest share of the buffers' limit, % | 61, 63, 62 | 62, 62, 63 |
| Small merges share a rate | The same; a node's busiest second, cores | 3.4, 1.9, 2.6 | 4.4, 2.5, 2.5 |
| History blocks | `uploads` on 3 shards; live p99, ms | 19, 19, 91 | **24, 25, 122** |
| The buffer's divided index | The same | 19, 19, 91 | **28, 24, 118** |
| The attempt table | `uploads-alone` on 2 cores per node; us per scan | 15.3, 17.5, 24.9, 21.1, 21.3 | 17.3, 18.0, 24.3, 20.7, 22.0 |
| Pooled results | The same | The same | 19.0, 13.4, 26.7, 20.7, 20.8 |
| Shared TLS writes | 100 offered; us per request | 37, 47, 45, 30, 30 | 41, 50, 44, 32, 29 |
| The sender's pause | The same | The same | 37, 47, 45, 32, 29 |
| Decoding off the loop | The same, in the last three runs | 45, 30, 30 | 41, 31, 29 |
| `GOMAXPROCS` follows the loop | The same | 45, 30, 30 | 33, 29, 27 |
| The flush limit of 384 MiB | 80 for 30 s, 16 GiB, one run; resident MB; worst second's p99 | 1,172; 19 | 1,572; 27 |
| The block cache's limit | The same | The same | 1,174; 26 |
| The row cache's limit | The same | The same | 1,151; 27 |

Only the bold rows and the flush limit's memory show a gain. None of the others was removed, because most of these runs lack the condition that the change is for: a slow disk for the writers, full caches for their limits,
and a saturated loop with idle cores for the table, the pool, decoding and `GOMAXPROCS`. The last of these cost CPU time on the overloaded machine. The pause and the TLS writes should save about 2%, which these runs cannot resolve.
