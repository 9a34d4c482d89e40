# One event loop on several cores

A node of `4e7be89` could not use a large machine. Three 8-core VMs with 450 copies each, behind gateways, took 33,000 writes/s per node on 2.1 cores, with the loop 87% busy.
There were two designs: this one, and [one loop with less work](loop-offload.md).

All VM figures are from three 8-core nodes behind a tunnel, with 450 copies each, TLS and retention, under the `peak` workload. Unless stated otherwise the generator
contains the gateways and skips HTTP, because HTTP costs the load side 190 us per request and the nodes nothing. Rates are client writes per second of the whole cluster, and each
node stores all of them.

## Roofline

A profile of the loop on the development machine, at 71,000 writes/s and 8.8 us per write:

| Part | Share | Belongs to |
|---|---|---|
| Flushing copies: applying, acknowledging, encoding | 37% | A shard |
| Lookups, reads and evaluation | 28% | A shard |
| Appends, replies and attempts | 13% | A shard |
| Sending and TLS | 13% | A peer |
| Decoding | 5% | A frame |
| Admission, ticks and the rest | 4% | The node |

So nearly all of it can be divided, and most of it is cache misses on 450 cold copies, which no local change removes. On the VMs the loop cost 26 us for each write of the node's own primaries, which limits
a node to about 40,000 of them a second at these batch sizes. The whole machine cost 77 to 90 us for each, with flushes, merges and the tunnel. At that cost eight cores end at 90,000 to 100,000
writes/s per node, so the loop needs a speed-up of about 2.5.

A gateway's loop is 8 to 9% of its CPU time, and HTTP over 80%. It is not the limit below about 11 cores, so a gateway has one stripe.

## Shape

| Option | Verdict |
|---|---|
| Independent loops, each a `Plane` | Not built. Every write attempt of a sender passes one fence, in order, and an old peer puts all shards in one frame, so something must still split frames in order. Admission, credits, the link monitor, barriers and the latency report would need locks or a division. Each loop would request its own syncs and send its own frames, and something would have to merge those again |
| **Fork and join inside an iteration** | Chosen. Everything of the whole node stays on one goroutine, unchanged. An iteration still has one frame per peer and one sync. Its cost is the join: all stripes wait for the slowest |

A stripe has the copies of a share of the shards, their queued inputs, and a buffer for their output. The loop checks the fence, queues each input, runs the stripes, and then merges their
buffers. What a stripe needs of the whole node is deferred to the join (barriers, scans, the message to the leader, replies that need the congestion check) or is an atomic budget.
There are four stripes per thread, and goroutines take the next one from a counter. The loop takes part, and waits for tasks and not for goroutines, so a thread that wakes late delays nothing.

The simulator runs the same stripes, in a varying order and with a new count at each start of a process. It cannot find a data race, so `TestStripesShareFramesAndSyncs` gives each task a goroutine under the race detector, and `syncset chaos` ran
with the race detector and a threshold of 100 ns, which forks nearly every iteration.

## Each step by itself

Single runs with 9,000 requests in flight, 15 s each. The last column is from the development machine, in bulks of 20, also single runs.

| Step | VMs | Sequential share of the loop's work | Development machine |
|---|---|---|---|
| Before | 131,000 | All | 177,000 |
| Flush, lookups and sends in tasks | | 23% | 224,000 |
| Decode on the sockets' readers; `GOMAXPROCS` follows the loop | 181,000 | 18% | 298,000; 244,000 |
| Inputs and ticks in the tasks too | 193,000 | 7% | 276,000; 149,000 while the machine was overloaded |
| All of that with `--loop-threads=1` | 125,000 | All | 216,000 |

At 230,000 requests/s an iteration took 3 ms. The loop spent 57% of its time in its own share of the tasks, 10% waiting at the join, and 30% alone, and 4.2 threads worked on average while it was forked.

## When to fork, and the two designs side by side

The first version woke a thread for each 150 us of predicted work. At loads that one thread can carry, that cost up to half more CPU time: iterations got shorter, so there were more packets and syncs,
and `GOMAXPROCS` rose to 8. The following runs alternate on the same VMs, with a memory budget of 2 GiB. All but the first row include the pacing and the sending goroutine of the other design.

| Three runs each | Saturated for 12 s, 14,000 in flight: thousand writes/s | p99, ms | At 60,000 writes/s: cores of a node | of its machine | p99, ms |
|---|---|---|---|---|---|
| `4e7be89` | 158, 171, 177 | 140, 102, 125 | 1.32, 1.32, 1.38 | 2.36, 2.35, 2.45 | 42, 32, 25 |
| One loop, with applying and lookups on workers | 219, 232, 240 | 147, 148, 134 | 1.43, 1.52, 1.45 | 2.33, 2.50, 2.32 | 25, 27, 22 |
| Stripes, 150 us per thread | 261, 237, 263 | 123, 127, 134 | 1.72, 2.02, 1.85 | 2.55, 2.91, 2.71 | 22, 28, 25 |
| Stripes, 600 us | 242, 258, 279 | 102, 91, 101 | 1.88, 1.61, 1.56 | 2.80, 2.55, 2.46 | 65, 48, 23 |
| **Stripes, 1,200 us** | 265, 246, 241 | 98, 108, 174 | 1.49, 1.54, 1.39 | 2.47, 2.52, 2.24 | 26, 29, 31 |

Stripes won, by 6% in the median, and with 1,200 us they cost no more CPU time than one loop. [Both designs together](loop-offload.md) were no faster than stripes alone, so the workers were
reverted. The threshold needs no measure of utilization and no state: a loop that falls behind has longer iterations, and so gets more threads. Uploads keep 150 us, because their window keeps iterations short.

## Cores and light load

These runs of `e331111` are from one 32-core virtual machine that ran nothing else, with the data in memory, and each node pinned to its cores. Each lasted 5 or 6 s, so none includes merges.

| 10,000 in flight | Thousand writes/s | p99, ms | Node CPU per request, us |
|---|---|---|---|
| 2 cores per node | 162, 225, 198 | 132, 82, 88 | 25, 18, 21 |
| 4 | 262, 296, 297 | 79, 55, 60 | 27, 24, 24 |
| 7, which leaves 11 for the generator | 342, 363, 365 | 63, 55, 60 | 29, 26, 25 |
| `4e7be89` on 7 | 210, 227, 224 | 69, 64, 68 | 21, 20, 20 |

| Over HTTPS, without gateways | `4e7be89` | Stripes | `--loop-threads=1` |
|---|---|---|---|
| 2,000 requests/s on 450 shards: p50, ms | 1.1, 1.1, 1.1 | 1.1, 1.1, 1.0 | 1.0, 1.1, 1.2 |
| CPU per request, us | 927, 984, 935 | 943, 924, 906 | 906, 964, 974 |
| `writes` on 6 shards, saturated: thousands per second | 45, 57, 57 | 45, 57, 51 | 47, 56, 57 |
| CPU per write, us | 99, 79, 79 | 103, 80, 90 | 100, 81, 81 |

## What is left

In these short, saturated runs a node takes 1.4 to 1.6 times the rate of `4e7be89`, not 2.25 times, and uses under 4 cores. The cause of that limit is not established.

- On the VMs it lay at 305,000 writes/s in the best 10 s runs. Neither twice the requests in flight (301,000) nor `GOMAXPROCS=16` (304,000 and 283,000) nor more threads per iteration raised it.
- Each node then received 112 MB/s, sent 99 MB/s and wrote 260 MB/s to its disk. Whether the tunnel or the disk can do more was not tested.
- In a trace, the loop waited 3% of the time at the join, and the tasks 7% of one core for locks. The profile had 40% in the stripes, 14% in flushes, 12% in receiving and 9% in the workers' reads.

## Wrong guesses

- The join was expected to be the cost of this shape, with slow wake-ups on virtual machines. It was 3 to 10% of the loop's time. The cost was the shorter iterations.
- Sending each peer's frame in its own task became pointless once the mesh had its own goroutine, and with two peers it never forked. `e331111` removed it.
- On a host that gave the virtual machine only half of its CPU time, forking at 150 us cost 20 to 25% more CPU time per request than one thread and gained nothing.
