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
