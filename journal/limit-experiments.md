# A lower limit must keep the throughput

[A limit from the base latency](base-latency.md) has since replaced this design. It changed how [the scheduler](fair-scheduler.md) judges its own limit. The figures are from its model, `slowdown_test.go` and `fairness_test.go`, unless they say otherwise.

## Problems

| Seen | Cause | In the model |
|---|---|---|
| On three machines with much steal time, the slice's write rate halved in cycles, with 1.5 of 8 cores in use | The latency grew with the load and was near the target. A halving was kept if it lowered the latency by a fifth, which is a loss of up to 37% of the throughput. A smaller cut that met the target was never judged | At 45% of the capacity, a delay of 45 ms and 12 µs per attempt in flight, half of the load was served, for good |
| [In the slice](slice-scenario.md), single writes waited 11 s on a slow disk, and batches 2 s | Probably this: stalls raise the target, which then fell by one step per 100 times its value. The slice's single writes have 1,000 connections for 8,750 per second, so they fall behind from a latency of 114 ms. Its batches do from 1.8 s. A class cannot use a share of the limit for which it has no connections | Single writes got 25% of a slow disk, and batches 75% |
| Single requests took the whole target beside saturating batches | There was one target | A p99 of 60 ms, against 3 ms when idle |

## Design

- The first cut is always a halving, since the effect of a smaller one is within the noise. It is kept only if 80% of the throughput remain.
- While the limit is on, it is halved again every 10 s, at the same time on all processes. That may take it below its minimum. That is free at a saturated bottleneck, and otherwise shows that the target is too low.
- A successful halving is followed by the next at once, so a raised target falls in one series.
- While the limit is off and the latency is that of the last useless halving, the interval is 80 s. Once the latency is lower, it is 1.25 s.
- A halving that one process reaches by smaller cuts keeps the old threshold, and a process that congestion has left a quarter of its limit raises its target.
- While single requests have under a quarter of the throughput, the series continues to a quarter of the target. Each of those halvings must leave 90%. The limit is still turned on only at the configured target, so a healthy cluster sees no experiment.

| | Before | After |
|---|---|---|
| Latency near the target, 15 combinations of delay and slope | 9 had a p99 over 1.1 times the unlimited latency, and 3 a growing backlog | None, from the sixth second on |
| Shares of a slow disk after its stalls | 25% and 75% | 50% each |
| p99 of single requests beside saturating batches, uploads or queries | 60 to 61 ms | 13 to 16 ms, at the same throughput |

The first three changes were not measured separately. The last row is the gain of the last change alone, and restores the tests' bound of 20 ms above the idle latency.

## On real processes

`benchmarks/interference.sh` ran three nodes on 12 cores of an idle machine, three times each and alternately. It measured the first form of this design, together with the event loop's stripes.

| 1,000 requests per second, ms | `937dbc85` | First form |
|---|---|---|
| Median beside 500 connections of `depot-batches` | 46, 47, 45 | **55, 64, 54** |
| p99 then | 82, 90, 87 | **99, 128, 99** |
| p99 alone | 3.8, 3.2, 3.6 | 3.3, 4.4, 2.9 |
| p99 beside a hot shard | 21, 18, 17 | 20, 16, 15 |
| Median then | 5.1, 4.8, 5.2 | 3.8, 4.0, 3.9 |

**What failed:** that form applied the threshold of 80% to every halving. One process that halves alone cannot lower a shared queue's latency that much, so it raised its target, and a trace showed another left with a thirtieth of its throughput for 3 s.
The model's senders move in step, and never showed it. With the fix, one run on a busy machine had a median of 27 ms instead of 72, at a target of 25 ms. **The fix was not measured on an idle machine.**

**A hot shard still raises the others' p99 four- to sixfold, against a target of two.** Its requests' wait for the scheduler no longer lengthens the batch interval, which may explain the lower median.

| Option | Why it was not chosen |
|---|---|
| A target of twice the lowest latency | Not built again: senders learn each other's queue, and raise each other's targets |
| Judging each cut of a fifth | Not built. The latency of real periods differs by more than that |
| Probing only while the limit is on, and otherwise every 80 s | Tried. Clients with few connections keep the latency below a raised target, so the limit was off and the slow disk's shares stayed unequal |

**Limit:** if the disk's own latency is high, a class with few connections still falls behind. No order of service helps it.

## The shared backoff

The large writes that a shard refuses now retry in the order of their refusals, and a first attempt no longer postpones them. The unfairness that [a review](tests/second-reading-of-version-5.md#the-shared-backoff) predicted showed only with a stream of new batches that were always refused: other retries then never got a turn.
