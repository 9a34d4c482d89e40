# Overload, bulk pacing and false verdicts

All runs shared a 32-core machine whose load average was 60 to 300, so single runs are weak evidence. The product's figures and their method
are in previous-release/overload.md. [client-turns.md](client-turns.md) has since replaced the 2 s delay of 429s and fixed the evictions, and
[background-load.md](background-load.md) continues bulk pacing and the rebuild.

## Problem

A node refused requests only when its HTTP memory or an engine was full. The difficulty is to tell overload from a failover: both pile up
requests, but clients of surviving nodes must see no error in a failover.

## Signal

| Option | Verdict |
|---|---|
| A fixed limit on requests in flight, or in flight / throughput | Not built. Shards that wait for a failover fill it, and healthy shards are refused |
| Latency of *completed* requests, which adapts a limit | Chosen. A stalled request gives no sample until its failover ends, and then for one window |

`Admit` and `Complete` take 20 ns together, without allocations, plus two mutex acquisitions.

Wrong guesses:

- "Nine in ten completions slow for ten windows in a row." Nodes are unevenly loaded, so some requests stay fast. One node took 4 s to start
  refusing. It is now two in three, with a count that halves instead of resetting, and three windows suffice if the queue grows.
- Relearning the idle latency only once the limit is at its minimum. In the model with a network delay of 500 ms the limit hovered above the minimum
  and refused 86% of the requests for good. It is now relearned after ten decreases that did not help.

## Quick 429s or goodput

The first version refused at once, and goodput fell to 0.46 to 0.78. Profiles (perf, 3 cores):

| Share of CPU time | At capacity, 24,000/s | Overloaded, about 42,000/s received |
|---|---|---|
| HTTP connections | 37% | 75% |
| of which socket writes and reads | 18% | 39% |
| of which the handler | 12% | 20% |
| Event loop | 21% | 9% |

Roofline: if a refusal costs a fraction r of a served request, goodput g at twice the capacity satisfies g + r(2 - g) = 1, so g = 0.8 needs
r = 1/6. The HTTP connection alone is about 0.45, and its system calls 0.2. Refusing before the body is validated would save about 7 of the 75 points,
so it was not built. Both goals cannot be met for clients that ignore `Retry-After`.

| | Goodput / capacity | 429 p50, ms | 429 p99 | Answer p50 | Answer p99 | Node memory, MiB | Raft entries | Load average |
|---|---|---|---|---|---|---|---|---|
| Every 429 at once | 0.35 | 55 | 127 | 146 | 360 | 283 | 0 | 134 |
| No admission control | 1.18 | 0 | 0 | 122 | 266 | 526 | 0 | 57 |
| One 429 per four completions at once, others after 2 s (chosen; worst run) | 0.87 | 35 | 2,081 | 74 | 303 | 463 | 0 | 203 |

Without admission control goodput was highest, and nothing was evicted in that one run: 12,000 connections bound the queue themselves. It gives clients no signal
and no bound when connections are more numerous, so it is a setting (a large `--max-queue-delay`) and not the default.

One immediate 429 per completion and a delay of 1 s gave 0.83, 0.46, 0.80 and 0.56 on 3 cores. The delay works by occupying the client's connections,
so it does not help against unlimited ones. Its price: in a short overload a refused request can take over 2 s, which is why the first 4,096 are immediate.

Open: with 6 nodes and 12,000 connections on 3 contended cores, most runs of the earlier versions evicted copies (8 to 15 Raft entries, and 192 when the cluster
got a third of those cores), and the final version was not run at that size. Frames from peers wait in the same Go poller as 2,000 client sockets, and a round over those can
take a large part of the failure timeout. A fix needs priority for peer connections.

## Bulk pacing

Bulk calls wait in the forwarder for a window that shrinks while single requests are a third slower than before the backlog. Slicing a bulk request above the
forwarder was rejected: one unavailable shard would time out the items of all later shards.

| | Scans per second | Live p99 before, ms | During | After | During / before | Longest wait, ms | Live errors | Node memory, MiB | Load average |
|---|---|---|---|---|---|---|---|---|---|
| No pacing | 281,862 | 7.7 | 229.4 | 9.0 | 30.0 | 322 | 0 | 517 | 145 |
| Minimum window 64 | 129,764 | 3.0 | 30.6 | 5.5 | 10.2 | 128 | 0 | 397 | 53 |
| Minimum window 16 (chosen) | 39,611 | 6.2 | 15.7 | 7.5 | 2.5 | 115 | 0 | 395 | 257 |
| The same | 47,193 | 6.0 | 15.4 | 5.4 | 2.6 | 105 | 0 | 391 | 63 |
| The same at full size, bulk 429s at once | 28,648 | 6.1 | 18.6 | 9.1 | 3.0 | 123 | 0 | 577 | 142 |

The goal of 2x is missed ([scenario-misses.md](scenario-misses.md) has later runs). In the full-size run the median rose from 1.5 to about 3.5 ms although the uploads were slow. Batches of 8 writes are expensive: that run used
129 us of server CPU time per uploaded scan, live load included, against a goal of 25 us for bulk writes. Part of it was waste: depots resent refused requests at once, so nodes
parsed 7.5 million scans in vain. Such a refusal now waits for 1 s. A profile of a shorter run shows the 12 cores half idle. Of the nodes' time, 37% is the event loop, 19% the log writer, 15% HTTP, 11% the
Go scheduler and 2% parsing bulk bodies, so the cost is per batch and not per scan. Roofline: 5 million scans at 25 us are 125 CPU seconds, which would fit in the idle cores; the limit is
not CPU capacity but that each live write shares its log syncs and loop iterations with bulk batches. Suspected but not measured: the extra attempts turn on the batch gate, which adds up to 1 ms at each of two
nodes, and flushes and compactions share the disk with the log. Bulk writes are not held back earlier than single ones under engine pressure, except through this latency signal.

Bug: the first 100 ms of a backlog count as "no backlog", and their latency entered the reference, so the window stayed large (median 9.5 ms against 2.4 ms). One
window can now raise the reference by only 4%.

## Slow-disk verdict

- False positive, found by the overload scenario: a node was down for exactly the 10 s of the verdict. The event loop times a sync including the wait for the Go
  scheduler. A slow sync now counts only if under a quarter of goroutines waited 2 ms or more. The price: a node that is short of CPU time and has a slow disk is evicted only by the
  600 ms timeouts.
- The verdict expired after 10 s whatever the disk did, so in `slow-disk` the node came back at 11.8 s, still slow. It now probes the disk with four
  synchronous writes twice a second.

## Memory

With `--memory-budget 256MiB` under bulk writes and reads, nodes peaked at 284 MiB: the Go limit equalled the budget, and left out 24 MiB of executable pages and, with cgo, the
block cache. With both subtracted they peak at 238 MiB, with and without cgo. Budgets under about 190 MiB can still be exceeded, because the Go limit is not lowered below 128 MiB.

## Rebuild

The ratio to the p99 before the fault (0.4 to 0.6) is misleading, because compactions of the initial data inflate that baseline. Against the p99 after the rebuild it is 2.2 and 2.5.
Four transfers write about 340 MB/s to the one disk that also takes all eight logs. A lower `--recovery-rate` did not reduce it: see [scenario-misses.md](scenario-misses.md).
