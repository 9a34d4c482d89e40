# Overload that outlasts its cause

This continues [client-turns.md](client-turns.md). Unless marked as idle, runs were on tmpfs and had their own cores on a busy VM. Its speed is not constant: in one
run the throughput fell from 108,000 to 63,000 per second at an unchanged CPU usage, which gave a goodput ratio of 0.67. The scenarios therefore measure the capacity again
at their end. No run lost a write or returned a stale answer.

## Resent 429s

**Problem.** `sustained-load` on two cores ran at a median of 40 ms for 45 s, fell behind once, and then served 12,000 of 14,800 requests per second for good, beside 8,500
refusals. To separate a high capacity estimate from a feedback loop, the generator was paused for 5 s at 80% load (one run each):

| | Offered per second | Served after the pause | 429s per second | Backlog |
|---|---|---|---|---|
| `9bfc4e0` | 11,800 | about 11,500 | about 9,000 | Grew to 8 s |
| The same with `--max-queue-delay=1m` | 11,600 | about 19,000 | 0 | Gone after about 10 s |
| A budget of one refusal per 8 completions | 12,000 | about 16,500 | about 2,000 | Gone after about 15 s |

So admission control itself sustained the overload. **Profile:** HTTP connections took 66% of the CPU time, and 41% of their responses were refusals, which makes about 27%.
The earlier comparison with `d048d6e` had missed this, because it never ran without admission control.

**Roofline.** By Little's law, 12,000 busy connections at 80,000 responses per second wait 150 ms on average, whatever the policy. The choice is only who waits.
The old design made refusals wait, and then paid for them. Now the excess waits to be served, and the refusals that the budget allows are immediate. The price is
that an answer takes 150 ms instead of 70 ms under such overload, and that fewer clients get a 429.

| Option | Result |
|---|---|
| One refusal per 8 completions | Goodput 0.99 and 0.67 (the run above), hot shard 0.88 and 0.81 |
| One per 16 (chosen) | 1.01, hot shard 0.79 and 0.89. The difference is below the noise; it was chosen for its computed cost, 4% instead of 7% |
| No admission control | Hot shard 0.99. No signal to clients, and no bound on the queue |
| Round-robin queues per shard | Not built. With a fixed number of connections, all waiting would fall on the few busiest shards |
| Queue timeout of 1 s, refused without a turn | One false eviction, 1.2 s into the overload: requests that arrive together expire together |
| Queue timeout of 2 s, refused after a turn (chosen) | No eviction. It is below the usual client timeouts |

Expiry is outside the budget. With more waiting connections than a node serves in 2 s, refusals again reduce the goodput: six nodes on one core reached 0.61 and 0.73, with
a median 429 of 340 and 540 ms. The 429s of the HTTP memory budget are outside it too.

## Result

**Burst.** Three clusters at a time, with their cores rotated. A dash means that the backlog outlasted the 55 s.

| | `9bfc4e0` | `3df5305` | `3df5305` without admission control |
|---|---|---|---|
| Backlog drained after, s | -, -, - | -, 27, 14 | 26, 20, 16 |
| 429s, thousands | 486, 294, 430 | 81, 32, 9 | 0 |
| An earlier series, in which the new version's capacity fell by 15 to 20% | -, -, - | 46, -, - | Not run |

The feedback is weaker but not gone: an active limit and its refusals still cost about a tenth of the throughput.

**The capacity estimate was too high as well.** Two cores serve 25,000 per second in the third minute, 18,800 on average over the next ten, and 16,000 at their end.
Throughput dips to 6,000 for about 15 s at a time, and compactions were 24% of a late profile. The four earlier ten-minute runs had all served 19,000 to 21,000, whatever their estimate.

**One false eviction** happened in such a dip, in one of three overloaded ten-minute runs. The nodes' logs were not kept. Compactions that occupy both of a node's threads, and garbage
collection near the memory limit, are suspected.

**Hot-shard goodput had not regressed.** The 0.99 to 1.05 published for `d048d6e` does not reproduce. Goodput / capacity in alternating runs:

| | `d048d6e` | `9bfc4e0` | `3df5305` |
|---|---|---|---|
| `hot-shard`, five cores | 0.76, 0.63, 0.68 | 0.76, 0.84, 0.77 | 0.82, 0.84, 0.72 |
| The same, thousands served per second | 67, 75, 80 | 71, 85, 82 | 90, 87, 94 |
| `hot-shard`, idle VM | 0.77, 0.82, 0.84 | | 0.93, 1.02, 0.96 |
| `overload`, idle VM | 0.77, 0.78, 0.80 | | 1.06, 1.10, 1.09 |

## What each mechanism gains

| Removed | Effect | Verdict |
|---|---|---|
| The early start of the limit for a growing queue | Median 429 of 23 and 15 ms, against 19 and 19 | Removed |
| A limiter per shard, and a larger limit for quiet shards | Replaced by one class for hot shards: 0.3 to 0.7% of the other load refused, against 1.5% | Removed |
| The mutex around the controller, turns for refusals, the 1 s delay of bulk 429s | Replaced by the budget, in the event loop. Median bulk 429 of 1.7 ms, against 1,004 | Removed |
| The class for hot shards | 11.5% of the other load refused, against 0.45% | Kept |
| Counting the wait for a turn as latency | Three nodes on two cores each, 15,000 connections: no 429 in four of five runs at a median of 160 to 200 ms. Throughput is higher, by 7 and 12% in the profiled pairs and by 20 to 35% in three earlier ones. The limit leaves 10% of the CPU time idle, against 4% | Kept |
| Halving long rounds | On one core: 13 Raft entries in one of three runs, against 0 | Kept |
| The turn before a connection gets its buffers | No eviction in three runs on one core | Kept: it is one line, and prevented evictions on contended cores |
| Refilling a small bulk window only per tick | Live p99 of 44 ms in a short `backlog`, against 21 | Kept |

Two faults of the limiter appeared in its traces. The target was 50 ms plus twice the baseline, so a node with a baseline of 1 ms had a limit of 60 to 200 where its peers at 7 ms had 700
to 1,300; the target is now the larger of 50 ms and three baselines. And the baseline included the wait for a turn, so a node that started overloaded could learn the overload as normal.
Neither fix changed the goodput measurably. A node without replicas still sends no 429 for lack of CPU time, because it never has 128 requests in flight.

## TLS handshakes

A throw-away client opened 18,000 TLS connections at once to six nodes on two cores, each for one write, beside 1,000 live requests per second.

| Version, cumulative | Raft entries | Live p99, ms |
|---|---|---|
| `9bfc4e0` | 96 | 8,290 |
| A request's turn in `GetConfigForClient` | 52 | 8,225 |
| Separate turns, also for accepting | 109, 27, 23 | 1,679 to 4,588 |
| The turn before the ClientHello is parsed | 80, 13, 47, 33 | 1,876 to 4,391 |
| At most 8 handshakes between their turn and their first write | 0, 0, 0, 0 | 285 to 371 |
| Alternative: that with requests' turns | 0, 0, 0 | 2,441 to 2,720 |
| Alternative: that without turns for accepting | 0, 0, 0 | 504 to 1,090 |
| Newest handshake first, 64 accepts per turn (chosen) | 0, 0, 0 | 467 to 815 |

**Wrong guess: a rate limit is enough.** An execution trace showed handshakes that had taken their turns waiting for a semaphore in `runtime.gcMarkDone`. Threads were idle, so rounds
continued. Each released goroutine then woke the next into the scheduler's `runnext` slot, and the global run queue starved for 736 ms. Only a bound on concurrency prevents that.

**FIFO order is metastable too.** With 15,000 clients that reconnect after a timeout of 2 s, on one core:

| | Connected within 35 s |
|---|---|
| FIFO | 1,420 and 1,764 |
| Newest first, 24 accepts per turn, so that the kernel's FIFO backlog still fills | 13,426 and 9,140 |
| Newest first, 64 accepts per turn | All, after 18 and 13 s |

**Still open.** Pausing the whole secure cluster for 7 s under `syncset bench` (15,000 connections, 6,000 requests per second, two cores) makes every client reconnect. `9bfc4e0` then served
almost nothing and made 794 Raft entries. Newest-first served about 3,000 per second with one false eviction; closing a connection now takes a turn too, and four further runs had none and
served about 4,000 to 6,000. That does not drain the backlog. The likely cause is the generator: it reopens all 2,500 connections of a node whose 1 s probe, a new handshake, times out.

A handshake that fails without an alert, as plain HTTP does, keeps its permit until its close gets a turn. Under overload, many such clients would slow the other handshakes. That was not measured.
