# Where requests wait beside a hot shard

## Problem

A hot shard may double the other shards' p99, and [raised it sixfold](cost-of-overload.md). A fifth of its saturating rate did as much, which suggested one serial resource.

## Method

The commit "Bound a hot shard's concurrent responses, and add control experiments" has the timestamps, the switches, the scripts and a summarizer of execution traces, under `benchmarks/hotshard`. The next commit reverts it.
The load is that of `benchmarks/interference.sh`: three nodes on 12 cores of an otherwise idle virtual machine with 32, and 1,000 requests per second beside 6,000 connections of `hot-key`. Each generator has its own cores.
A run measures 3 s, so its p99 rests on about 30 requests, and differences under 20% mean nothing.

## The breakdown

These are the quiet shards' requests at the busiest node, in one run each.

| p50; p99, ms | Alone | Beside 102,000 hot requests per second |
|---|---|---|
| **At the client** | 1.52; 2.9 | 5.02; 11.3 |
| Lateness of the generator's own timer, p99 | 0.23 | 1.19 |
| Inside the node, after parsing | 1.14; 2.4 | 4.36; 10.3 |
| In the inbox | 0.02; 0.15 | 0.10; 0.98 |
| Waiting for the batch at the receiving node | 0; 0 | 0.35; 1.5 |
| Forwarding, the primary's batch, replication and the reply | 1.09; 2.3 | 3.45; 9.3 |
| From the completion until its goroutine runs | 0.005; 0.19 | 0.09; 2.4 |
| Waiting for the response's permit | 0.002; 0.07 | 0.002; 0.12 |
| Any iteration of the event loop | 0.03; 0.29 | 0.03; 0.64 |
| Any log sync, from its request to the iteration that sees it | 0.56; 1.2 | 1.04; 4.8 |

An execution trace of 2 s of the busiest node, in a run with a p99 of 13 ms:

| p50; p99; maximum, ms | Runnable | Running, or in a system call |
|---|---|---|
| A client's connection | 0.28; 3.0; 10.1 | 0.025; 0.10; 5.0 |
| A peer's reader | 0.02; 0.87; 4.9 | 0.027; 0.37; 2.6 |
| The event loop | 0.003; 0.64; 3.4 | 0.093; 1.6; 5.0 |
| The log's writer | 0.05; 2.0; 4.5 | 0.24; 3.1; 5.5 in system calls |

The event loop ran for 44% of that time, and the log's writer was in system calls for 57%. One garbage collection marked for 23 ms.

**No single wait dominates.** A forwarded write needs more than ten wake-ups in sequence, and each has a p99 of 0.6 to 3 ms. Goroutines that normally run for microseconds were "running" for 2 to 5 ms, so their threads had probably lost their cores.

## Options

One run each. "No batches" is `--max-batch-interval=0`. A fixed limit is the number of hot requests in flight per node.

| Change | Quiet p50; p99, ms | Thousands of hot requests per second |
|---|---|---|
| None | 5.0; 11.3 | 102 |
| No garbage collection | 5.7; 11.6 | 87 |
| `GOMAXPROCS=8` | 4.0; 8.0 | 78 |
| No batches | 3.7; 7.9 | 73 |
| Both | 4.3; 9.3 | 84 |
| Both, and no garbage collection | 4.1; 8.3 | 83 |
| No batches, 8 response permits per round, and quiet requests need none | 4.2; 10.3 | 101 |
| Only the hot shard waits for batches | 4.3; 25 | 51 |
| A fixed limit of 32 | 3.0; 5.6 | 44 |
| That, and no batches | 2.6; 5.5 | 46 |
| That, no batches and `GOMAXPROCS=8` | 2.5; 4.6 | 48 |
| That, `GOMAXPROCS=8`, and only the hot shard waits for batches | 2.4; 11.3 | 31 |
| The generator sends only 30,000 | 2.8; 5.8 | 30 |
| That, and no batches | 2.2; 5.3 | 30 |

Both runs in which only the hot shard waited had stalls of 0.15 to 1 s. That prototype may have a bug, which was not examined, because "no batches" bounds its gain.

**The p99 follows the hot shard's rate, whatever lowers that rate:** about 0.07 ms per thousand requests per second.

## Controls

A second series ran on another such machine, with three interleaved runs of the first seven rows. The kernel's queue is the time for which the first cluster's threads waited for a core, in seconds per 2.5 s.

| | Quiet p99, ms | Thousands of hot requests per second | Kernel's queue |
|---|---|---|---|
| Alone | 2.2, 2.5, 2.3 | | 2.4, 2.6, 2.6 |
| Beside the hot shard | **8.6, 7.8, 7.8** | 129, 99, 104 | 11.5, 9.6, 7.4 |
| The hot shard is in a second cluster, on the same 12 cores | 18.4, 19.7, 15.9 | 158, 150, 163 | 10.7, 10.2, 10.2 |
| That cluster has other cores | 4.1, 8.1, 2.9 | 185, 170, 195 | 3.0, 3.3, 3.0 |
| One cluster on 22 cores | 8.9, 7.6, 8.4 | 113, 169, 177 | 3.1, 5.2, 4.4 |
| One hot response at a time per node | 9.4, 9.4, 9.3 | 118, 89, 104 | 11.4, 7.6, 9.8 |
| A fixed limit of 32 | 5.1, 6.1, 5.6 | 45, 47, 49 | 4.0, 3.1, 3.5 |
| A fixed limit of 64 | 7.1 | 80 | 5.4 |
| Two hot responses at a time | 7.9 | 97 | 9.2 |
| `GOMAXPROCS=4` | 9.7 | 116 | 3.9 |
| That, and one hot response at a time | 10.6 | 98 | 2.6 |
| No batches, and one hot response at a time | 8.8 | 106 | 9.7 |
| That, and a fixed limit of 32 | 4.5 | 54 | 5.1 |

- **The machine contributes.** A cluster that shares only the host and the disk with the hot one had 1.3 to 3.3 times its p99. Those runs had 0.5, 2.2 and 0.03 s of stolen time. `CONTROL_CPUS` now gives the benchmark this control.
- **Sharing cores is enough, without any shared loop, log or connection.** Fewer threads only move the wait from the kernel's queue to Go's.
- **More cores raised the hot shard's rate, and did not lower the p99.** That fits the hot shards' limit, which grows until their latency has risen by 35%.

## Decision

**The target is missed, at 3.2 to 4.0 times, and the nodes are unchanged.** No option clearly lowered the p99 at the same hot rate. The best gave 1.9 times in one run, at half of that rate.
The next thing to try is a hot limit that follows the other shards' latency instead of its own, with one node per machine. It would cost the hot shard about half of its rate here.
The rise from five to six times with the changed permits was not bisected. Quiet responses hardly wait for permits, and the wait for a request's permit was not timed.

**Wrong guesses:** that one serial resource was the cause, that it was the wait for batches or garbage collection, and that fewer concurrent hot responses would act as a priority.
