# One scheduler with fair shares

[The limit's experiments](limit-experiments.md) have changed since. This replaces the admission limit of [flow-control.md](flow-control.md) and the bulk window of [background-work.md](background-work.md).

## Problem

In [the slice](slice-scenario.md), depot batches had a p99 of a minute while most cores were idle. A short slice at a fifth of the rate, on a busy machine, gave them 15 s beside 1.1 s for single writes.

The bulk window shrank by a quarter in every 100 ms in which the p99 of single requests was 10 ms above a reference. That reference was measured only while no batch was in flight, which under
real traffic is only at the start. So any flush, backup or failover took the window down to 16 KiB, which is half of one batch. Nothing tested whether a smaller window helped.
The admission limit had the opposite gap: it ignored batches, and did nothing below 4,096 slow requests.

## Design

`flowcontrol.Scheduler` replaces the admission limit and its queue, the exemption of shards with little load, and both windows of credits. It works on attempts, and its unit is a cost of 2 KiB per operation plus the bytes.

- **One limit for all classes.** It is on only while two thirds of the attempts miss the target and about a thousand operations are in flight. A p99 has no influence.
- **Equal shares.** A class may always hold the limit divided by the number of active classes. The rest goes to the class that holds the least.
- **Each decrease is an experiment.** If half the limit does not lower the latency by a fifth, the limit is restored and the target is doubled.
- **Hot, stalled and lightly loaded shards, and retries in doubt, are classes too.** That needs no queue per shard.

| Option | Why it was not chosen |
|---|---|
| A queue per shard, with grouped grants as in `79917b8` | Not built. It interleaves all batches, and refusing the oldest needs a search over shards. The groups gained nothing there once the event loop had stripes |
| Scheduling at the primaries | Not built. It needs no latency signal, but attempts that wait there time out, are repeated, and age in the request history |
| A mark of congestion in each reply | Not built. It would tell a full resource from a slow one without an experiment, and is the next thing to try |

## What failed in the model

`fairness_test.go` has three senders and one server of 100,000 operations per second.

| Variant | Result |
|---|---|
| A target of three times the lowest latency, as before | A sender that started under saturation learned a high one, and took the whole capacity. Single writes got 27,000 operations where batches got 154,000. Now both get 96,000 to 102,000 |
| Cutting the limit to the target at once | A slowdown to 300 ms with spare capacity caused 3,673 refusals. The first cut is now at most a half |
| Judging a cut by the latency before it | That latency lags behind a growing queue, so the cut seemed useless, and all senders raised their targets to 400 ms. The draining attempts now count |
| Growing the limit in periods without completions | At a latency of 1 s the experiment never ended |
| A shard is stalled when a credit expires | A storm of refusals made every shard look stalled, and goodput fell to 82%. A later attempt must now have overtaken it |
| No pacing of the grants | 96.3% goodput in the simulator, instead of at least 98% |
| Newest first by attempt, and not by request | Batches of clients that time out kept 77% of the goodput instead of 100% |
| Hot shards double their limit, up to 1.5 times their lowest latency | The others' p99 rose from 3 to 7 ms. With 1.35 times it is 5 ms, at 95% of the capacity |
| Six periods to detect costly refusals | The longest wait missed its bound by 1 ms, because the queue now overflows later. It is five |

Raised targets are powers of two, and expire together on the leader's clock. That was chosen by reasoning: a sender that adopts a multiple of another's latency makes that one do the same, without end.

## On real processes

Three alternating runs on an otherwise idle machine with 32 cores, of `56d80d08` and `a4acb549`. Nothing was lost or wrong in the slice.

```sh
taskset -c 24-31 syncset scenario slice --node-cpus 0-7 --node-cpus 8-15 --node-cpus 16-23 --copy-size 64KiB --warm-up 2s --baseline 4s --duration 4s
```

| p99, ms | Before | After |
|---|---|---|
| Batches, healthy | 2,245, 598, 705 | 107, 79, 56 |
| Batches, zone down | 4,522, 2,769, 7,078 | 467, 1,171, 836 |
| Batches, after its return | 379, 5,439, 7,406 | 157, 159, 152 |
| Single writes, healthy | 211, 144, 55 | 95, 73, 51 |
| Single writes, zone down | 285, 317, 371 | **365, 1,065, 791** |
| Single writes, after its return | 196, 173, 70 | 139, 135, 118 |

In the same runs, 500 connections of `depot-batches` saturated three nodes with 250 shards for 7 s, beside 5,000 requests per second of `peak`.

| | Before | After |
|---|---|---|
| Thousands of batched writes per second | 26, 26, 23 | 71, 57, 72 |
| Median of single requests, ms | 11, 13, 12 | 87, 45, 52 |
| Their p99, ms | 20, 26, 23 | **344, 143, 133** |

**That is the trade-off:** saturating batches get the capacity, and single requests then take about `--max-queue-delay`. The first of these runs had 3% of steal time, and 40 failed attempts of batches.

**The slower outages** began with 0.7 to 0.9 s in which almost nothing completed. In three more runs, of `4f4849fb`, the p99 of all requests in the second of the loss was 909, 252 and 259 ms.
Only the slow run's logs lack the early election, "because a majority does not hear the leader". So the cause is probably in the control plane, but it was not found. That run was slow before the loss too, and had not drained 3 s after it.

### A hot shard

Three nodes share 12 cores. 6,000 connections of `hot-key` saturate one of 24 shards, beside 1,000 requests per second of `main` on another index. These are three alternating runs.

| | `56d80d08` | `4f4849fb` |
|---|---|---|
| p99 of `main` alone, ms | 4.8, 4.5, 4.4 | 4.5, 4.6, 4.9 |
| Its p99 beside the hot shard, ms | 64, 60, 62 | 14.9, 14.5, 15.2 |
| Its median then, ms | 34, 33, 32 | 7.6, 8.2, 8.3 |
| Thousands of requests per second on the hot shard | 179, 184, 186 | **97, 106, 113** |

**The p99 rises 3.2-fold instead of 14-fold, so the target of 2 is missed.** The isolation costs the hot shard over 40% of its throughput while other shards have traffic.
A first series put `main` on the same index, and gave it a p99 of 81 to 141 ms. That was the hot shard's queue, which got one in 24 of its requests. `syncset scenario hot-shard` probably has the same flaw.

**Wrong guess:** that the scheduler alone would isolate it. On a node that is short of CPU time, the hot shard's clients wait for their parsing permits, in front of all others. So a hot shard gets hardly any credit while that queue exists.
That change was not measured by itself on an idle machine.

### Twice the capacity

`overload` on three cores of a busy machine served 0.81 of the capacity, against 0.72 before, in one run each. The target of 0.9 was not tested on an idle machine. With short client timeouts [it still collapses](bugs/short-timeouts-collapse-goodput.md).

## The write buffer's index

The index of a large write buffer is now 64 tables, as in `79917b8`. With 700,000 keys on a busy machine, the longest `Put` fell from 20, 36 and 24 ms to 7, 12 and 9 ms, at the same mean of about 0.5 µs.

The request history's blocks of that commit were not ported. Its longest append, in three runs on a busy machine, was at most 0.4 ms at 2,000 writes per second and shard, 0.6 to 8 ms at 20,000, and 9 to 62 ms at 200,000.
So only a shard that takes a whole node's load would gain, and the history's rules for silent senders now index whole generations.
