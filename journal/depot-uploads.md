# Depot uploads on many cores

[The bulk window](background-work.md#uploads) had left the closed-loop mix slower than both releases, and three nodes used 5 of 24 cores. The targets were twice the faster release on
three nodes of 8 cores, alone and mixed, and a live p99 within 20 ms more.

## Result

One otherwise idle 32-core virtual machine with tmpfs ran `002c435`, `c95852f` and `4e7be89` alternately. The generator was patched to read back a random 5% of the parcels, and found nothing lost.
**The third round had up to 16% of steal time.**

```sh
taskset -c 24-31 syncset scenario uploads-alone --cpus 24-31 --node-cpus 0-7 --node-cpus 8-15 --node-cpus 16-23 --warm-up 3s --duration 6s --data-dir /dev/shm/run   # also mixed-uploads
# uploads ran with --warm-up 1s --baseline 2s --duration 12s. "6 shared cores" is --cpus 0-5 without --node-cpus.
```

| Thousands of scans/s, 450 shards | 2 cores per node | 4 | 8 | `c95852f`, 8 | `4e7be89`, 8 | Ratio to the faster |
|---|---|---|---|---|---|---|
| `uploads-alone` | 354, 393, 271 | 565, 571, 296 | 717, 785, 564 | 392, 440, 329 | 418, 443, 302 | **1.72, 1.77, 1.71: missed** |
| `mixed-uploads` | 182, 194, 168 | 318, 351, 288 | 443, 422, 363 | 188, 198, 155 | 96, 134, 105 | 2.36, 2.13, 2.34 |

| `uploads` | Thousands of scans/s | On `c95852f` | Live p99 before; during, ms |
|---|---|---|---|
| 8 cores per node, 450 shards | 409, 396, 345 | 130, 88, 13 | 2.2, 2.8, 3.2; 19.3, 20.2, 21.0 |
| 8 cores per node, 3 shards | 572, 557, 183 | 224, 199, 155 | 2.6, 2.1, 3.9; 20.7, 21.5, **35.1** |
| 6 shared cores, 450 shards | 175, 181, 80 | Not run | 1.9, 2.3, 11.0; **22.8**, **25.9**, 29.8 |
| 6 shared cores, 3 shards | 293, 323, 207 | Not run | 2.4, 1.9, 2.2; **24.7**, **24.1**, **28.9** |

The last two rows had 17 to 23 ms at `e8b4a06`, at 80 and 210 thousand scans/s. The higher target that the mix needs costs them the tolerance.

## Changes

Unless a row says otherwise, it has one run on each side, so differences under 15% mean nothing. [The stripes](several-loops.md) gave the rest.

| Change | Gain by itself |
|---|---|
| Queued calls for one shard are granted together, and ticks skip queued calls | Mix on one loop and 4 cores: 98 to 200. **None on 8 cores with stripes**, where little is queued: 414, 484, 341 without the groups |
| The loop forks from 0.15 ms of work per thread during uploads, instead of 0.6 (now 1.2) | Mix: 291 to 343. Alone: 650 to 686 |
| A higher target: 90% instead of 75% at one unit | Mix: 343 to 409, with a p99 of 18.2 instead of 16.9 ms |
| Samples include the wait for admission and for threads | No gain in the p99 on two cores, which was its purpose |
| A copy's request history is kept in blocks, and a large write buffer's index in 64 tables | 3 shards: a live p99 of 16 instead of 57 ms. Growing either had stopped the loop for 23 to 94 ms |
| Log records are encoded outside the mutex, and busy links keep their buffers | `Log.Append` fell from 0.21 to 0.09 cores. The rate was within the noise |
| A table instead of a map finds a reply's call; results are pooled | Not separated |

## Sharing the tolerance

A model with several senders showed that equal targets give everything to the one with the highest reference: windows of 99, 1 and 1 units. With a target that falls as the window grows, they were 13, 24 and 47.
A sender that stays at the smallest window for two seconds raises its reference to below the lowest p99 of that time, so a slowdown with another cause no longer stops uploads for good.
**Wrong guess:** that a looser trigger, below four units, was safe. Twenty senders then adopted each other's latency, up to 69 ms. `TestBacklogsShareTheToleranceAndFollowASlowdown` has the model.
[The review](review-of-uploads.md) made that addition decay.
A review found three faults in that rule as of `002c435`: a noisy p99 dragged the reference down, a raised reference never fell during a backlog, and twenty senders with noise still raised it without bound.
The figures here precede their fixes.

A process without live requests has no samples, and uses the whole window. A gateway that serves only depots therefore does not protect the clients of other gateways. That needs a signal from the primaries.

## The misses

**Profile** of a node alone at 719,000 scans/s, in cores: stripes 1.24, flushes 0.98, HTTP 0.81, receiving 0.26, the log 0.36, merges 0.14, garbage collection 0.12. The node uses 5.3 of its 8.

**Roofline.** A scan costs 22 us over the three nodes, so 24 cores allow 1,090,000 a second. The limit is the loop's wall time, which is 92 to 97% busy. Half of it is sequential: submitting calls 0.16 s per second, replies 0.10,
copying frames for the sender 0.09 and collecting the stripes' messages 0.07. The other half runs 1.24 cores of stripes, so their parallelism is only 2.5. The hottest parcel has 8% of the scans, and its shard is one task.
Doubling that parallelism would give about 1,000,000. The releases also got faster with this many clients: in an earlier pair of single runs the ratio was 754 to 369.

| Alternative, one run each | Alone |
|---|---|
| 96 clients and a window of 8 MiB | 686 |
| A window of 3 MiB, for shorter iterations | 628 |
| 192 clients (the scenario's default) | 742 |
| Before the asynchronous sender: windows of 1, 2 and 8 MiB | 466, 527, 583 |

**On two cores per node** the p99 hardly follows the window. The first second has 40 to 55 ms, and later ones 17 to 38. No profile separates the causes; flushes and collections each hold one of the two threads.

| Alternative on 2 pinned cores, 450 shards, one run each | Rate | Live p99, ms |
|---|---|---|
| A target of 90% | 132 | 30.3 |
| 75% | 139 | 28.5 |
| 95%, and more threads than cores while background jobs run | 144 | 30.2 |

## Six shared cores at `5654c63`: inconclusive

Four builds ran alternately on tmpfs, all under the generator of `5654c63`. No run lost a write. **The host was contended:** steal time was 14 to 31%, and the load average 7 to 13, with other work not excluded from these cores.
The p99 before the uploads was 39 to 210 ms instead of 2. So the limit was twice the p99, and these runs do not test the 20 ms.

```sh
taskset -c 26-31 syncset scenario uploads --executable BUILD --shards 450 --cpus 20-25 --warm-up 1s --baseline 2s --duration 6s --data-dir /dev/shm/run   # also --shards 3
```

| Shards | Build | Thousands of scans/s | Live p99 before; during, ms | Ratio |
|---|---|---|---|---|
| 450 | `5654c63` | 34, 19, 30 | 89, 68, 73; 163, 118, 156 | 1.83, 1.75, **2.14** |
| 450 | `maxTargetPercent` 70 instead of 95 | 20, 19, 23 | 98, 113, 210; 155, 131, 176 | 1.57, 1.16, 0.84 |
| 450 | The window shrinks to 1/2 instead of 3/4 | 24, 22, 21 | 92, 101, 84; 134, 143, 173 | 1.46, 1.41, **2.06** |
| 450 | `c95852f` | 4, 7, 6 | 109, 44, 69; 319, 56, 84 | **2.94**, 1.27, 1.22 |
| 3 | `5654c63` | 47, 75, 56 | 55, 42, 58; 102, 86, 124 | 1.86, **2.06**, **2.15** |
| 3 | `maxTargetPercent` 70 | 38, 29, 46 | 43, 51, 60; 111, 183, 119 | **2.59**, **3.56**, 1.97 |
| 3 | The window shrinks to 1/2 | 49, 39, 36 | 152, 52, 44; 94, 182, 93 | 0.62, **3.51**, **2.14** |
| 3 | `c95852f` | 11, 12, 10 | 43, 66, 39; 69, 81, 71 | 1.61, 1.22, 1.79 |

Ratios below 1 show that the noise is as large as the effect. **Neither alternative was adopted.** Each missed the limit at least twice, and cost about 20 to 35% of the mean rate.
Halving also starves a sender in `TestBacklogsShareTheToleranceAndFollowASlowdown`. The target of 70% passes the package's tests, and is the one to repeat on an idle host.

**Profile** of one node for 4 s of uploads, in separate runs with 16% of steal time. With 450 shards it used 0.97 cores: HTTP 39%, the event loop 27%, the Go scheduler 8% and receiving 7%.
With 3 shards it used 0.79: 37%, 32%, 8% and 9%. Across those, system calls took 32% and 38%, and applying entries only 9%. A CPU profile does not show where a live request waits.

**Roofline,** computed from the 22 us per scan above. With 450 shards, six cores allow 273,000 scans/s without live requests, and the two quiet runs of `002c435` reached 65% of that.
In 20 ms they process at most 5,500 scans, which is a window of 45 units for each of three senders, or eleven bulks of 500.

## Repeated on an idle host, at `d2b5476`

Three alternating runs on tmpfs, with the commands above. Uploads lasted 8 s, and the two shard counts ran at the same time on different cores. A read-back of 5% found nothing lost.
Steal time was at most 1.4%, except for 5% in the second runs with a target of 70.

| Six shared cores | 450 shards: added to the live p99, ms | Thousands of scans/s | 3 shards: added | Scans/s |
|---|---|---|---|---|
| `maxTargetPercent` 95 (kept) | **21.1, 21.7, 28.0** | 154, 156, 141 | **24.9, 21.8, 25.0** | 253, 269, 252 |
| 80 | 18.9, **20.7, 23.1** | 182, 129, 130 | 18.9, 19.0, **22.7** | 299, 242, 239 |
| 70 | 18.6, **25.2, 24.3** | 150, 87, 109 | 17.3, **20.3**, 18.3 | 275, 165, 207 |
| `c95852f` | 9.5, 17.2, 7.0 | 86, 13, 68 | 16.5, 19.0, 16.7 | 162, 141, 149 |

**The limit of 20 ms is missed by 1 to 8 ms.** Either lower target meets it in only half of the runs, and 80 costs the mix 5 to 7%, which takes it below twice the release's rate. So neither was adopted.

| 8 cores per node, 4 s | Thousands of scans/s | Ratio | Thousands per CPU-second |
|---|---|---|---|
| Mixed: `c95852f` | 195, 184, 127 | | 35, 33, 28 |
| Default | 283, 378, 358 | **1.45**, 2.06, 2.83 | 26, 31, 30 |
| A target of 80 | 365, 359, 333 | **1.87, 1.95**, 2.63 | 32, 32, 31 |
| Alone: `4e7be89` | 436, 382, 384 | | 57, 52, 52 |
| Default | 392, 669, 745 | **0.90, 1.75, 1.94** | 37, 40, 43 |
| The loop forks from 40 us of work per thread, not 150 | 588, 716, 735 | 1.35, 1.88, 1.91 | 42, 42, 42 |
| A window of 32 MiB, not 8 | 607, 615, 655 | 1.39, 1.61, 1.71 | 44, 46, 45 |

The default's first runs were the first on that virtual machine to use so much memory, which we suppose made them slow. Neither alternative reaches 2x. Uploads alone cost about a quarter more CPU time per scan than on `4e7be89`.

## The peak in bulks of 100

These are 8-core virtual machines behind a tunnel, at `49b2bb3`: 450 copies per node, TLS, retention, four gateways on two more machines, and 350,000 scans/s open-loop. Each row is one run, without a read-back.

| Nodes | Seconds | Result |
|---|---|---|
| 6 | 40 | It kept up, with a median of 25 ms. The p99 was 1.4 s because of the first 8 s, and 26 to 209 ms in later seconds. One disk hung, and its node was slow for 30 s |
| 4 | 300 | It kept up, but with a median of 383 ms and a p99 of 4.6 s. One node was declared slow in the warm-up and never caught up, so three led all shards |
| 3 | 140 | **It collapsed** to about 60,000 scans/s. Removals and additions of copies alternated, 1,253 times |

So four machines carry the rate, and no run showed a p99 of 100 ms. A scan cost 33 to 48 us of node CPU time, 0.03 to 0.07 packets and about 2.3 KB of disk writes. The stalls at each start
had much system time on one node at a time, probably for memory that the hypervisor had not yet backed. The collapse did not recur on one machine with 600 clients and one core per node. [Later work](saturated-links.md) reproduced it on limited links and fixed that, but these runs were not repeated.

With 0.2 reads per write beside the bulks, an earlier run on four machines (`36b3385`, one loop) was held to 114,000 scans/s by the reads' tolerance, and answered 429.

## Single requests through gateways

A gateway has no log, so it followed the thread policy of a node that only reads, and ran 24,000 requests/s on one thread at times. On a busy machine the p99 was 38 and 100 ms, against 33 with the policy
of a writing node, and 19 with three fixed threads. Writes now select that policy, for about 10% more CPU time.

A gateway's request costs 58 to 70 us there: 32% is system calls, 8% its loop, and no other function exceeds 3%. fasthttp's `ReduceMemoryUsage` was within the noise. Permits do not limit it:
one gateway served 86,000 requests/s on six cores, and was no faster without them.

## A secure `cluster-pause` on two cores still does not drain

Handshakes take 37% of a node's CPU time, half of it for the key exchange. [Earlier](strict-tests.md#the-load-generator), two cores completed about 1,100 a second while the clients began 3,000.
The server cannot recognize a health probe before its handshake, so in any order about 60% of the probes miss their second, and each miss discards 2,500 working connections. Nothing was changed.
