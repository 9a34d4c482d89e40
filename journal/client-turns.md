# Turns for client requests: false evictions, and the time to a 429

[metastable-overload.md](metastable-overload.md) has since replaced the turns for refusals, and added turns for TLS handshakes.

"Idle" runs had a 32-core VM and its disk to themselves, with the cluster on 6 cores. "Shared" runs were on tmpfs at a load average of 40 to 300.
All are `syncset scenario overload` or `hot-shard` with 12,000 connections for 4 or 5 s, and none lost a write or returned a stale answer.

## Problem

On three contended cores, commit `d048d6e` evicted healthy copies in nine of nine runs, first about 1 s into the overload. A node had 2,000 readable client
sockets, each request cost about 50 us, and the node got a fifth of a core. One pass over the Go run queue therefore took 500 ms, and a peer's frame, the
event loop and the log writer each waited for such a pass. The failure timeout is 600 ms.

## Options

Go has no goroutine priorities, so client goroutines have to block on something other than the run queue.

| Option | Verdict |
|---|---|
| A longer failure timeout | Rejected: it slows every real failover, and the pass grows with the connection count |
| A separate epoll loop for clients | Not built. It needs its own deadlines below TLS, and was no cheaper in the minimal servers below |
| A token bucket before parsing, refilled once the runtime has polled the network | Chosen (`node/turns.go`). A pipe that the refilling goroutine writes and then waits for marks the poll |

Raft entries per shared run, as each part was added. Zero is correct.

| Version | 2 or 3 contended cores | 1 core |
|---|---|---|
| `d048d6e` | 24, 37, 14, 22, 13, 39, 22, 41, 20 beside six busy loops; 0, 0 without | 27, 22, 19, 44 |
| A turn per request, 128 per round | 0, 4, 11 | 0 |
| Also a turn before a suspended connection gets its buffers | 0, 0, 9, 0 | 0 |
| Another turn after that, and rounds halved when they exceed 25 ms | 0 in six runs | |
| 429s sent without a turn after waiting 1 s | 0 in nine runs beside six busy loops | 16, 15, 5, 6, 18, 13 |
| The same after 4 s | | 0, 10, 0 |
| Such a 429 takes a request's turn (final) | 0, 0, 0 beside six busy loops | 0, 0, 0, 0 |

Beside the busy loops the new versions got 1.3 to 1.5 cores and the old one 1.0 to 1.1, for an unknown reason, so the single core is the fairer comparison.
Steal time on it was up to 14% in the runs that evicted and up to 4% in the final ones. One further run of the fifth version, under `perf`, had one Raft
entry that was no eviction.

Wrong guesses:

- **One turn per connection is enough.** An execution trace showed up to 1,858 runnable goroutines at the onset, and the event loop runnable for 188 ms, during
  garbage collections of 110 to 260 ms. Probably goroutines that had their turn blocked in GC assists or fasthttp's accept loop while further rounds started.
- **A timeout on the wait for a turn is harmless.** Once every refusal reached it, timers released 6,000 goroutines per second outside the rounds.

Not covered: TLS handshakes of new client connections precede the first turn.

## Quick 429s and goodput: partly missed

**Profile** (`perf`, 3 shared cores, 35,000 answers and 15,000 refusals per second): HTTP connections 70%, of which writing the response 21 points, reading
the request 11 and the handler 24; event loop 17%; Go scheduler 4%. Waiting for turns is 2.6%. A refusal pays nearly all of the HTTP share, about 42 us.

**Roofline.** Goodput g with every excess request refused at once needs g/e + r(2 - g) <= 1. Here r is a refusal's cost relative to a served request, and
e = 1.18 is the gain from larger batches ([overload.md](overload.md)). So g = 0.8 needs r <= 0.27, or 17 us at the 65 us of a served request. A minimal server that only
reads and writes a fixed reply on 12,000 loopback connections takes 12.4 to 13.5 us with a goroutine per connection, and 12.3 to 14.2 us with one epoll loop. That leaves
4 us for parsing, authentication and routing on cold caches. If refusals queue instead, Little's law fixes the mean time of all responses at 12,000 connections
over about 100,000 responses per second, or 120 ms. Admitted requests take 70 ms, so refusals take over 200 ms.

**Alternatives** (one idle run each):

| | `overload`: goodput | 429 p50, ms | 429 p99 | `hot-shard`: goodput | 429 p50, ms | 429 p99 |
|---|---|---|---|---|---|---|
| `d048d6e`: one 429 per four completions at once, others after 2 s | 0.64 | 46 | 2,089 | 0.75 | 12 | 2,056 |
| 64 refusals per round of 128 requests | 0.63 | 138 | 231 | 0.44 | 121 | 246 |
| 16 | 0.98 | 326 | 614 | 0.81 | 136 | 457 |
| 8 (chosen) | 0.99, 0.89 | 334, 237 | 700, 770 | 0.80 | 164 | 668 |
| 2 (1% and 7% of steal time) | 1.22 | 444 | 840 | 0.83 | 254 | 1,004 |

The median 429 is slower than before, and the p99 a third as long. Short runs understate the old goodput, because their last 2 s serve nothing: its published 8 s runs
had 0.87 to 0.92 and 0.99 to 1.05, against a lower capacity on a shared machine. The new version's published runs have 0.68 to 1.01 and 0.79 to 0.93, so goodput has
not been shown to improve, and for a hot shard it may be worse. Two of the six miss 0.8. The 5 s capacity probe itself varies by a fifth.

A prototype wrote a fixed 429 straight from the socket read, without parsing, authentication or a queue. In three shared runs on 3 cores a refusal still cost about 30 us:
goodput was 0.53, 0.50 and 0.53, with a median 429 of 115 ms, against 0.83 and 0.78 with 500 ms for 16 refusals per round. It was discarded.

Releasing one refusal per three completions in FIFO order, and any after 500 ms, gave a goodput of 0.43 and 0.39 on 2 shared cores, against 0.73 and 0.72 for rounds.
Rounds also need no timer when CPU time is free. Their weakness shows only when nodes share cores: a node that waits for its peers spends their CPU time on refusals.

## Ten minutes at 80%

A run of commit `113cdae` on 2 shared cores, before the published ones, measured a capacity of 31,069 per second and then served only 21,260. It stayed overloaded for
the ten minutes, and its clients abandoned 889,777 requests after 60 s. It evicted nothing and lost nothing. No ten-minute run had dedicated cores.

The third published run did the same, at 0.49 of its capacity. In all four runs the cluster got its full two cores, so other jobs took no CPU time from it, though they shared
its caches. It answered 5,000 to 7,000 retried requests per second with 429, which at 42 us is 10 to 15% of that time. The rest of the gap was not analysed. Compactions and
the generator's rotation over 3,000 connections instead of 1,024 are suspected, and `d048d6e` was not run at this size for comparison.

## Did the rounds cause the overload at 80% of capacity?

One ten-minute run on shared cores never recovered. `sustained-load --duration 60s`, on two unshared cores and tmpfs, alternating:

| | `d048d6e`, without rounds | `0bdcf8d` |
|---|---|---|
| Capacity per second | 31,104, 38,958, 37,608 | 37,436, 32,545, 33,469 |
| Goodput / capacity | 0.76, 0.77, 0.77 | 0.76, 0.79, 0.75 |
| p99, s | 2.1, 2.7, 1.8 | 3.3, 1.6, 4.2 |
| Longest wait, s | 7.9, 13.2, 12.8 | 7.4, 4.5, 9.1 |

Both fall behind, and neither evicts: 80% of the capacity of an empty index is more than these cores sustain. One minute shows no loss of goodput; ten minutes were not compared.
