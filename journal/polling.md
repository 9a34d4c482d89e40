# Polling instead of waking for each packet

Polling has been deleted. Its last commit is `4e7be89`, and [smaller-node.md](smaller-node.md) has the reasons and the measurements.

## Problem

At Cerulean's 2,800 requests/s per node, a request cost 460 us of CPU, against 65 at saturation. [Batching](batching.md) delays a request once, but every
packet, sync and goroutine still woke a thread.

"The target load" below is `syncset bench --nodes 6 --controllers 3 --workload peak --rate 16800 --connections 800`. "The quiet machine" has 32 cores and ran nothing else.
"The VM" has 8 cores. The old code saturates it, which makes that code batch and look better than it is, and its speed varied by half between runs.
VM figures are single runs of 3 to 8 s unless stated. Efficiency is operations per server CPU-second.

## Counts and roofline

Per request at the target load, counted with `perf stat` on the six nodes for 1 s (quiet machine, one run each, commit 164532b):

| | `c95852f` | Polling | Floor |
|---|---|---|---|
| System calls | 25.7 | 10.5 | 5.1 |
| `read`; `write` | 8.7; 5.0 | 5.8; 3.4 | 1.85; 1.85 |
| `futex`; `epoll_pwait`; `nanosleep` | 3.0; 4.7; 2.8 | 0; 0.51; 0.40 | 0; 0.51; 0.51 |
| Packets | 6.0 | 3.2 | 1.85 |
| Syncs, each with one `pwrite` | 0.68 | 0.16 | 0.17 |
| Context switches | 8.3 | 1.05 | 0.85 |

The floor is computed. It keeps one sync per 2.1 ms, which the 10 ms limit on p99 roughly allows, and sends one frame per peer and sync. Packets are those that the nodes send.

A profile of the first polling variant (160 us per request, VM) prices these events:

| Cost | Share | Unit cost | At the floor, us |
|---|---|---|---|
| Reading the request and writing the response | 13% | 22 us | 22 |
| Writing and reading frames | 19% | 21 us per frame | 18 |
| The log's write and sync | 18% | 150 us per sync | 26 |
| Go's scheduler and poller | 4% | | 6 |
| HTTP parsing, handlers, state machines, engine, controllers; page faults are 8 points of it | 46% | | 73 |

That is about 145 us on the VM, where the final mode costs 170 to 175, so fewer events can give only another fifth. Without polling, the scheduler was 14% and the runtime's monitor thread 12% of a larger total.

## The design

A node that polls runs with `GOMAXPROCS=1`, and its event loop sleeps in a raw `nanosleep`. The runtime believes that the only processor is busy, so no thread waits in `epoll_wait`,
and a packet wakes nobody. Every 0.7 ms the loop lets the runtime poll once, lets the readable connections' goroutines run, and runs one iteration. Every third iteration syncs the log, on the same thread.
The admission batch is always due in this mode, so there is still one pacing point.

We had planned to read the sockets from the event loop through a poller library. The ones that we know (gnet, nbio) own their loops and connections, so fasthttp, `crypto/tls`, deadlines and the
send queue would all have had to be replaced. It was not built. The counts show what it could still remove: the read that returns `EAGAIN`, which costs [0.6 us](transport.md) per frame or request.
Read confirmations already share the frames of an iteration.

## Each step by itself (VM, target load)

The variants with rounds are commit 7ca7a3d, reverted by ac0c1b6.

| Variant | Efficiency | p50, p99 ms | Context switches per request |
|---|---|---|---|
| `c95852f` | 3,487 | 7.9, 25 | 3.9 |
| This release before polling | 3,449 | 9.3, 26 | 3.1 |
| One thread | 3,818 | 9.9, 65 | 3.5 |
| and 2 ms rounds on an ordinary timer | 4,275 | 9.5, 21 | 2.9 |
| **Rounds with the raw sleep**: poll, iteration, sync, iteration | 6,239 | 8.5, 36 | 0.7 |
| The same, with frames sent only after the sync | 5,943 | 12.0, 81 | 0.8 |
| The same, with one iteration per round | 6,373 | 11.0, 59 | 0.6 |
| The same as in bold, with `GOGC=400` (against 6,371) | 6,902 | 8.1, 25 | |
| **A poll every 1 ms, and a sync on every second one** | 6,347 | 6.1, 19 | 0.8 |
| and a processor reserved for log maintenance and flushes | 6,264, 6,286 | 5.7, 19 and 14 | |
| and the zeroing of new segments spread out (0c52f15) | 6,490, 6,332 | 5.8, 10.0 and 9.9 | |
| and responses written before the sync (against 6,056 and 6,047, at 6.3 and 6.6 ms) | 6,042, 6,164 | 6.4 and 6.2: no measurable gain | |

Nearly all of the gain is the raw sleep. Rounds without it gain 24%. `GOGC=400` was not kept: it spends memory for 8%.

The interval, on the quiet machine, three runs each (10 s for 1 ms and `c95852f`, otherwise 3 s):

| | Efficiency | p50 ms | p99 ms |
|---|---|---|---|
| `c95852f` | 2,091, 2,172, 2,253 | 2.4, 2.2, 2.1 | 5.8, 5.6, 5.5 |
| Polling off | 2,150, 2,262, 2,266 | 2.3, 2.2, 2.2 | 5.1, 5.5, 5.3 |
| **0.7 ms, every third syncs** | 6,292, 6,584, 6,771 | 5.0, 4.7, 4.7 | 10.0, 7.9, 7.8 |
| 1 ms, every second | 6,746, 7,380, 5,299 | 5.7, 5.5, 5.5 | 9.2, 8.5, 33.3 (the host withheld 33 CPU-seconds) |
| 1.3 ms, every second | 7,533, 8,141, 7,866 | 6.9, 6.8, 6.8 | 10.9, 11.1, 11.1 |

We chose the shortest, because latency ranks above CPU. The price is real: the median doubles.

The final comparison, at commit 164532b on the quiet machine, alternating:

| | `c95852f` | 164532b |
|---|---|---|
| Target load for 15 s: efficiency | 2,257, 2,200, 2,132 | 6,519, 6,289, 6,610 |
| Its p50, ms | 2.1, 2.2, 2.2 | 4.8, 4.9, 4.7 |
| Its p99, ms | 5.4, 5.4, 6.4 | 8.0, 7.8, 7.7 |
| One connection on an idle cluster, p50 ms | 1.06, 1.05, 1.17 | 1.12, 1.19, 1.10 |
| The same in the comparison of intervals | 1.15, 1.08, 1.28 | 1.06, 1.03, 1.06 |

## What one processor breaks

- **The monitor thread has two stable states.** It takes the processor from a system call that spans two of its checks, and after doing so checks every 20 us. A sync every 2 ms then keeps it
  in that state, at 25,000 wake-ups a second over six nodes, and every sync moves the processor to another thread. Its source shows that about 5 ms without such a call let it back off to 10 ms. So the loop sleeps 7 ms once when it
  finds that state. This depends on the runtime's behaviour only for efficiency. A hung sync still loses the processor within 20 ms, and `scenario hung-disk` passed at the target load.
- **Other goroutines keep the processor through their system calls.** We guessed that the spikes of 20 to 60 ms were garbage collections. An execution trace showed the creation of a log segment
  (15 to 17 ms) and the saving of its index (9 ms) instead. `resources.ReserveThread` adds a processor for those and for flushes. The rest of the spike was the disk: six nodes zeroed 16 MiB each at the same moment.
- **A failover needs more than one thread.** In the first version the longest wait of `scenario rack-crash` was 75 ms against 56 without polling, and 91 against 16 when the rack returned. Now a lost peer, a changed shard or a
  read of the log ends polling at once. Three later pairs had 94, 113 and 94 ms against 94, 90 and 132, but that VM was so slow that it may not have polled at all.

`syncset chaos` passed 45 s with 19 faults on a build that polls at any load.

## When a node polls

| Condition | Why |
|---|---|
| 1,750 to 6,000 client requests/s, entered 20% inside those bounds | An idle cluster must be no slower, and one thread cannot serve much more |
| At most 60 requests/s per active connection | A client that keeps its connections busy would lose throughput. An earlier prototype with 5 ms rounds throttled such clients |
| A mean latency under 10 ms, with exponential backoff | One signal covers a saturated thread, a slow disk, a slow network and a busy machine |
| It syncs its log, and reads nothing from the disk | Disk reads would run one at a time |

So a node does not poll if it serves only gateways, since it cannot see their clients' connections. Nor does it on a network whose requests take 20 ms. The gain is limited to fast networks and direct clients.

## Saturation: not improved

Three nodes and 512 connections (16 for bulk), 2 s per run, in the same comparison:

| Thousands | `c95852f`, per second | 164532b | `c95852f`, per CPU-second | 164532b |
|---|---|---|---|---|
| Single writes | 112, 111, 104 | 109, 105, 104 | 13.6, 13.3, 12.4 | 13.1, 12.3, 12.1 |
| Bulk writes | 199, 228, 218 | 217, 217, 206 | 43.5, 47.6, 44.7 | 46.1, 44.9, 45.3 |
| Gets | 158, 165, 151 | 160, 159, 150 | 24.7, 24.7, 24.4 | 23.2, 21.4, 24.1 |
| Histories | 96, 97, 99 | 96, 91, 94 | 16.7, 15.1, 15.3 | 14.5, 14.8, 14.5 |

Median throughput is 1% higher for gets and up to 5% lower elsewhere. Single writes, gets and histories cost 5 to 9% more CPU. Short profiles of both versions showed no single cause. Each request now also takes a permit for its response,
counts its outcome and reserves memory for its result; none of these was timed by itself.

Saturated single writes should cost no more than Valkey's, and this work did not bring them closer. A profile of three nodes with a routing client, 15 s into the load (VM, 73 us per write):

| | Share |
|---|---|
| Writing the response; reading the request | 15%; 6% |
| Our HTTP handlers; the rest of fasthttp | 17%; 10% |
| The event loop: state machines, frames, applying | 18% |
| Scheduler and poller; monitor thread | 10%; 4% |
| The log; flushes | 8%; 8% |

A write needs 2 system calls, 1 packet from the server and no wake-up of its own. We counted 4.1 calls, 1.1 packets, 0.05 syncs and 0.55 context switches. The two calls alone are 21%, or 15 us, which is the roofline.
Removing all scheduling would give 1.16x. No function of ours is above 2%. Alternatives, with 512 routing clients (VM, three alternating runs):

| | Thousand writes/s | Efficiency |
|---|---|---|
| Default | 52, 50, 51 | 12,048, 12,189, 12,106 |
| Two threads | 49, 50, 49 | 12,207, 12,429, 11,768 |
| One thread | 34, 33, 38 | 13,418, 12,770, 14,769 |
| `GOGC=400` | 46, 54, 49 | 11,031, 13,282, 11,556 |
| One thread in 1 ms rounds with the raw sleep (one run; one thread had 41 and 16,377 beside it) | 41 | 19,161 |

Only one thread per node comes near Valkey's cost, as in Valkey itself, and it caps a node at one core. Several such loops per node, each with its own runtime, would be the next design.

## The cost of a group

`--workload groups` against `--workload lifecycle --mix scan=1,state=1`, in the same comparison. A group counts as two operations.

| Efficiency | Groups | Single requests | A group's CPU over two requests' |
|---|---|---|---|
| 16,800 requests/s of either kind, on six nodes | 12,122, 11,853, 11,615 | 6,614, 6,161, 6,371 | 0.55, 0.52, 0.55 |
| Saturated, on three nodes | 18,833, 17,598, 17,177 | 12,938, 12,307, 11,315 | 0.69, 0.70, 0.66 |

The target of 0.65 is met at the real request rate, and missed at saturation. If a share *s* of a request's cost is per document, the ratio is (1 + *s*) / 2, so 0.65 needs *s* of at most 0.3. It is 0.37 there.
A profile of saturated groups has 12% in applying entries, 8% in the log, 8% in receiving frames and 6% in parsing the body, of which the action lines are 3. Page faults of the growing heap are 16%, spread over those.
Removing the action lines' cost entirely would give 0.66. Two runtime settings were tried instead, with both workloads side by side for 2 s on a machine with a load average of 250.
Neither beat the default there, and the noise exceeds the miss:

| | Groups' efficiency | Ratio |
|---|---|---|
| Default | 14,306, 17,793, 20,216 | 0.65, 0.49, 0.58 |
| `GOGC=400` | 17,318, 17,804, 18,981 | 0.53, 0.65, 0.64 |
| One thread | 16,565, 18,474, 18,275 | 0.71, 0.62, 0.67 |

Groups halve the request rate, which can take a node below the rate at which it polls. It then has the lower latency and uses more CPU time than it did for single requests.

## Nodes behind gateways

A node sets its batch interval from the latency of its own clients' requests. Behind gateways it had no samples, so it batched nothing below 8,000 requests/s, even on a slow network. A primary now times
one attempt of a gateway at a time, and counts twice that duration. This was found by reading the code after gateways had raised the latency on 30 machines.
