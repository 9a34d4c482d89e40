# One queue for new connections

## Problem

At twice the capacity, [clients that time out after 300 ms and reconnect](bugs/short-timeouts-collapse-goodput.md) left 3 to 12% of it as goodput, and 1% with TLS.
The first request of each connection waited in order of arrival, so it was executed after its client had left. TLS handshakes had a second queue, with another order.

## Design

A client that times out closes its connection. **So the rate at which connections are admitted bounds all wasted work**, and established requests need no order of their own.
`rest.admissionListener` lies below TLS and HTTP, and replaces the handshakes' queue, the pacing of accepts and the separate check of the connection limit.

- One goroutine empties the kernel's backlog into a list of bare descriptors, which have no goroutine, buffer or entry in the poller.
- Three admissions in four take the newest connection, and one the oldest. Closed connections are dropped from the old end. A health check with a longer timeout than the clients' therefore reaches that end.
- While clients abandon requests, and over an eighth of the responses take a quarter of their timeout, 100 connections per second are admitted. Otherwise only the CPU permits limit them.

## Where the time went

These are profiles of one of three nodes with one core each, on a busy machine, in one run each. The clients had 12,000 connections and a timeout of 300 ms.

| Variant | CPU time for accepting and closing | Goodput / capacity |
|---|---|---|
| Before | 20%, and most requests were abandoned | 0.34 |
| The queue, with a goroutine per waiting connection | 33% | 0.47 |
| Bare descriptors, and a pace that grows with the responses | 12% | About 0.65 |
| A fixed pace, which ends when the latency falls | Not profiled | About 0.7 |

Closing is the largest part, because on loopback it includes the client's side. Leaving the excess in the kernel's backlog would cost nothing, but drops the health checks' SYNs too. That was not built.
Answering 429 instead was not built either: a refusal costs about as much as a dropped connection, and its client returns sooner.

## Result

`benchmarks/overload.sh`, in three alternating runs on an otherwise idle machine with 32 cores. The new version also has the event loop's stripes, and an earlier form of [the limit's experiments](limit-experiments.md).

| Goodput / capacity | `937dbc85` | After | Target |
|---|---|---|---|
| Timeout of 300 ms | 0.05, 0.03, 0.12 | 0.61, 0.64, 0.68 | 0.7, **missed** |
| The same with TLS | 0.00, 0.01, 0.01 | 0.35, 0.52, 0.59 | 0.7, **missed** |
| Timeout of 5 s | 0.74, 0.91, 0.89 | **0.72, 0.81, 0.75** | 0.9, **missed** |
| Capacity in that last row, thousands per second | 37, 52, 52 | 52, 55, 65 | |
| Goodput in that last row, thousands per second | 27, 47, 46 | 37, 44, 49 | |

The TLS runs printed only eight or nine of the ten seconds, so their ratios are recomputed from those.
The capacity is measured for 3 s with 1,024 connections on an empty index. The goodput with a long timeout did not rise with it, and the cause was not found.
A profile with 12,000 connections had no single peak, which suggests cache misses. It showed 5% in checks of the sockets' state, most of which were removed before these runs.

**Wrong guesses.** That the TLS case could be measured on eight cores: the clients' key shares took five. And that an abandoned request's latency is its client's timeout: a client that had waited 4.9 of its 5 s for admission made the node pace all others.

## Mechanisms

[The architecture's tables](../docs/architecture.md#flow-control) had 26 rows in release 0.4.0, and 25 before this change. The queue replaces two of them.
