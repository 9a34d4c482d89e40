# Where the goodput goes under overload

## Problem

At twice the capacity, three nodes served 72 to 81% of it, although they refused nothing. The cause was unknown.

## Measurements

Two clusters ran side by side on a busy machine, each with three nodes on one core. The figures are operations per CPU-second, in seconds 4 to 11 of `syncset scenario overload`.

**It is the number of connections.** With 1,024 connections the same load got 105 and 108% of the capacity, so the index's growth costs nothing. With 9,000, a CPU-second served 24% less.
The limit on requests in flight was off. Nine in ten requests waited for CPU permits, most of them after their execution.

| Share of the CPU time | 1,024 connections | 9,000 |
|---|---|---|
| Polling the sockets | 0.6% | 5.2% |
| Checks of the sockets' state | 0.2% | 4.0% |
| Garbage collection, mostly of stacks | 0% | 3.0% |
| Page faults | 1.4% | 3.4% |

The rest is spread over all functions, as cache misses would be. A request woke up with cold caches three times: for its read, its execution and its response.

| Change | Gain by itself, in pairs of runs | Kept |
|---|---|---|
| A round starts fewer requests while responses wait | -3 to +1% | Yes. Finished work no longer waits, and the next change needs the queue in one place |
| After a long wait, a connection takes its next permit before it reads | 1, 9, 13 and 20% | Yes. It saves a failed read, a poll and one cold wake-up |
| One in 16 late responses checks its socket, instead of one in 4 | About 1%, from the profile | Yes |
| Permits for the newest first, and for any that has waited 3 s | 5 and 5% | No, because waits of 3 s are too high a price. The commit "Try serving the newest request's permit first" has it |
| No garbage collection | 5% | No |

**Wrong guess:** that refusals or the scheduler's queue cost the goodput. Neither occurred.

## TLS

Only abandoned requests extended [the pacing of connections](connection-admission.md). A TLS client that is admitted too late leaves during its handshake, so the pacing ended every 5 s. Failed handshakes now count too.

## Result

Three alternating runs of `benchmarks/overload.sh` and `benchmarks/interference.sh` on an otherwise idle machine with 32 cores. The new version also has [the limit from the base latency](base-latency.md).

| | `a77748f3` | `e095529f` | Target |
|---|---|---|---|
| Goodput / capacity, timeout of 5 s | 0.96, 0.89, 0.86 | **0.75, 0.82, 0.83** | 0.9, **missed** |
| Its goodput, thousands per second | 32, 45, 43 | 39, 46, 45 | |
| Its capacity, thousands per second | 33, 51, 50 | 52, 56, 54 | |
| Timeout of 300 ms | 0.68, 0.72, 0.63 | 0.67, 0.72, 0.80 | 0.7, met in two runs |
| The same with TLS | 0.05, 0.39, 0.58 | 0.24, 0.49, 0.46 | 0.7, **missed** |
| p99 of 1,000 requests per second alone, ms | 1.6, 1.4, 1.6 | 1.5, 1.5, 1.6 | |
| Their p99 beside a hot shard, ms | 8.0, 7.7, 7.5 | **9.6, 8.8, 8.9** | Twice the above, **missed** |
| Thousands of requests per second on the hot shard | 126, 133, 133 | 126, 142, 145 | |
| Their p99 beside saturating batches, ms | 31, 47, 36 | 29, 25, 25 | |
| Thousands of batched writes per second | 154, 201, 167 | **162, 150, 149** | |

**These runs show no clear gain in goodput.** The first ratio fell because its capacity of 3 s rose more than its goodput, and that capacity varies by more than the change.
Five further pairs on the busy machine gave the new version 1, -1, 25, 3 and 7% more operations per CPU-second with 9,000 connections, and -3 to +3% with 96.
With TLS the first seconds are the worst, when 11,000 clients need their first handshake. Why the p99 beside a hot shard rose was not examined.

**A hot shard cannot be throttled to the target at a useful rate.** In one run each, a fixed 10,000 requests per second on it raised the others' p99 1.7-fold, and 30,000 raised it 7-fold.
Those are 7 and 21% of its throughput. So the target needs priorities in the event loop and the log, which were not built.

**Mechanisms.** [The architecture's tables](../docs/architecture.md#flow-control) still have 24 rows. The scheduler, the admission of connections and the permits grew from 1,559 to 1,665 lines.
