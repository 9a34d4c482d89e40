# Where the wait in a rack loss goes

## Problem

With 150 nodes on one machine, commit `473fb24` waited 193 to 834 ms in `rack-crash`, and over 300 ms in five of eight runs. One silent loss on disk took 1,086 ms, and one p99
ratio of unaffected shards was 3.9. [rack-loss-earlier-runs.md](rack-loss-earlier-runs.md) has those runs.

Unless stated, the runs below are full-size with `--duration 1s --warm-up 3s` and a baseline of 2 or 3 s, on tmpfs, on a 32-core VM that ran nothing else. Variants alternate. None lost a
write or returned a stale answer.

## The misses of the longest wait came from the host

The servers need about 18 of the 32 cores without a fault. Every step of a failover wakes a process, so it waits for a core like any request. The same two binaries ran twice, 20 minutes apart:

| Longest wait, ms (median latency of the run) | `d048d6e` | `78394fe` |
|---|---|---|
| Steal time of 1 to 4% | 129 (4), 161 (4), 148 (3) | 160 (5), 117 (3), 147 (3) |
| Steal time of 10 to 21% | 499 (414), 1,832 (1,753), 1,283 (811) | 244 (13), 2,123 (1,647), 1,046 (420) |
| In that same period, pinned to 18 cores | 417 (23), 4,371 (5,046), 3,041 (3,490) | 284 (16), 4,472 (5,538), 3,750 (3,736) |

Steal time was recorded only by the newer binary. A run whose median is hundreds of milliseconds is saturated before the fault, and says nothing about failover. In that period silent losses waited 693, 3,182 and
1,649 ms, and the other variants below were as saturated; they were repeated. On a quiet host the old code meets the target too, and the changes between the two commits are within the variation.

## Phases

`perf record -g` of all cores during one crash of `d048d6e`, pinned to 18 cores so that it missed the target (327 ms):

| Phase | Ends at, ms | Cause |
|---|---|---|
| The kernel has closed the killed processes' sockets | 25 to 110 | Each exit takes only 5 to 11 ms of CPU time, but frees memory first and waits for a core in between |
| The leader has declared the last node down | 245 | A reconnect timeout of 20 ms, a scan every 10 ms, and the preceding entry's commit, which took 84 ms |
| The last promotion is proposed | 301 | Quorum check, seal and reply. A seal waits behind the deltas of earlier entries |
| The last write is acknowledged | About 327 | Commit, delta and retry |

In the 300 ms after the kill, the 18 cores (5,400 ms) were 6% idle. The failover's own CPU time was: dials to dead nodes 263 ms, decoding deltas 215, process exits 130, applying deltas 177, closing
connections 105, the whole leader 122. Redial backoff and compact deltas followed; at `5fed191` dials took 90 ms and decoding 200.

**Roofline.** On the quiet VM the last process exits after 38 to 104 ms, which syncset cannot shorten. One paced entry (up to 20 ms), and about five exchanges of 3 to 5 ms each, add 15 to 45 ms.

## Options

Commit `2fc28d0`; steal time 0 to 6%.

| Variant | Longest wait, ms | Unaffected p99 before and during, ms | Verdict |
|---|---|---|---|
| Every closed session gets 20 ms to reconnect | 161, 159, 116 | 18 to 19, 10 to 18, 9 to 17 | |
| None does in a rack where a node has just crashed | 157, 119, 94 | 17 to 25, 9 to 12, 9 to 14 | Chosen. It gained 4 to 40 ms in each pair, but the ranges overlap |
| And entries paced at 5 ms instead of 20 | 170, 130, 134 | 24 to 21, 8 to 14, 9 to 16 | Slower: 6 entries instead of 4, and each wakes all nodes |
| And a 0.3 ms scheduler slice for controllers (`sched_setattr`) | 126, 166, 122 | 12 to 15, 12 to 15, 8 to 13 | No gain |

The chosen variant waited 180, 150 and 182 ms on disk. Declaring a node down on a primary's report while its session is open would save another entry, but would evict a healthy node for one reset connection. It was not built.

## Missed: p99 of unaffected shards within 2x

The quieter the machine, the lower the p99 before the fault, about 10 ms, and the more often the ratio exceeds 2. At `835b207` it did in four of six silent losses and in none of six crashes. It was 1.5 to 2.9 in the
leader-loss and resynchronization scenarios, which have no target for it.

**Profile** of `rack-silent` at `5fed191` on 18 shared cores, as additional CPU time in the 300 ms from the first entry: decoding and applying deltas 241 ms, dials and accepts 126, replies to the waiting
clients 47, garbage collection 46, the controllers' state machines 46, frames to peers 43, the generator 29. That is about 580 ms, or 4 ms per node. In `rack-crash`: deltas 245 ms without the event loop's share, process exits 112, closing
connections 106, dials 90. Unaffected shards share no queue with the failover but the event loop and the cores.

**Roofline.** The p99 of 2 s is decided by its worst 20 ms. All 135 nodes do their 4 ms at the same moment, on the 14 cores that the load leaves free, which takes 41 ms. Requests in that time wait
for a core at every hop. To stay out of the p99, the burst would have to be under 280 ms of CPU time, which is about what the deltas alone take. A node with its own cores is busy for just those 4 ms.

**Alternatives** for `rack-silent` at `78394fe`; those for `rack-crash` are in the table above, and its ratios at this commit were 1.9, 2.3 and 1.6 (`d048d6e`: 2.2, 1.6, 1.3).

| Variant | p99 before, ms | During | Ratio | Longest wait, ms |
|---|---|---|---|---|
| Default | 12.9, 9.9, 10.3 | 21.5, 21.4, 43.8 | 1.7, 2.2, 4.3 | 604, 654, 627 |
| `GOGC=400`, which also enables the generator's collector | 11.7, 11.0, 10.4 | 17.4, 25.9, 20.2 | 1.5, 2.4, 1.9 | 575, 579, 595 |
| Each node delays each delta by 0 to 100 ms | 10.2, 10.6, 7.8 | 16.8, 14.9, 9.7 | 1.6, 1.4, 1.2 | 779, 785, 890 |

Spreading the burst meets the figure, which confirms its cause. It was rejected: it adds about 190 ms to the longest wait, which a crash cannot afford, to save about 10 ms of p99 on a machine that 150 nodes share.

## Without batching

With `--controller-flag=--disable-batching`, `78394fe` took 915 entries instead of 4 to 7. The longest wait was 554, 731 and 555 ms instead of 160, 117 and 147, and the unaffected p99 ratio 4.5, 5.2 and 5.5.

## With one round trip and one sync

`benchmarks/rack-failures.sh` ran three times on an idle 32-core virtual machine: 30 nodes in ten racks, 3,000 shards, 8,000 connections and 12,100 requests/s. No run lost a write or declared a healthy node down.

| Milliseconds after the fault | The last process has exited | The last node is down | The last promotion | Longest wait | Target |
|---|---|---|---|---|---|
| Crash | 15, 21, 16 | 52, 51, 53 | 52, 51, 53 | 87, 74, 80 | 100 |
| Crash, through gateways | 9, 11, 12 | 46, 47, 42 | 46, 47, 42 | 75, 74, 68 | 100 |
| Silence, clients of surviving nodes | | 123, 114, 113 | 143, 131, 132 | 171, 156, 158 | 250 |
| Silence, through gateways | | 113, 118, 111 | 127, 138, 126 | 152, 164, 150 | 250 |

Detection is the largest part of both. After the last exit, a crash needs the 20 ms in which a session may reconnect, and a scan. A silent rack needs 40 ms for a suspicion and 60 ms for the probe.
Those timeouts keep a reset connection or a short pause from evicting a rack, and every run met its target, so they were not shortened. The last 25 ms are the commit, the delta and the retries.
A client that is connected to a silent node waits for its own timeout of 500 ms, once for each silent node that it tries, which was up to 1,519 ms. No server can shorten that.
