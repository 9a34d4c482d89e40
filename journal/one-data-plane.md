# One state machine for the node and the simulator

## Problem

The node wired five state machines, and the simulator wired four of them a second time. It passed messages as Go values, and had no
admission, batching, relaying or codec. The false evictions and undrained bursts of the previous release came from those parts.

## Design

`core/dataplane.Plane` owns all of them. A driver calls `Step`, `Tick` and `Flush`, and implements `Driver`, `Network` and `Storage`. A gateway passes no storage.

| Question | Choice | Rejected |
|---|---|---|
| Outputs | Calls of effect interfaces | A returned list of outputs, as in raft's `Ready`. Small lookups run inside `Flush` and join the same log sync; a list would cost them an iteration |
| Pings and relayed frames | `ReceiveFrame`, a function without state that runs on the transport's goroutines | Handling them in `Step`. A busy loop would then look like a dead node |
| State exchange | Its logic moved into the Plane, and only the snapshot's encoding stays on other goroutines | Its own goroutine and queue, which the simulator could not share |
| Timers | `Flush` returns the next wake-up | The ticker and the batch timer of the old loop, which the simulator would have repeated |
| The checker's view of attempts | One hook, `Options.OnAttempt` | Decoding frames, which misses a node's attempts to itself |

The relay router iterated over maps, and relied on their random order to spread relays. It now iterates in node order from a hashed offset, so that seeds replay.

Scripted scenarios hold single messages, so the simulator splits frames for them, and it drops relay probes so that a scripted partition stays one.
Half of the random seeds allow relays. All scripts kept their output, and all mutations were still caught.

## Overload in the simulator

A node has one CPU that client requests and received frames share, and an fsync takes time per entry. Both costs are zero outside the
overload fault, which raises them and sends up to 200 requests. `TestTwiceTheCapacityKeepsGoodputAndEvictsNothing` runs the real Plane against a disk-bound cluster.

A seed took 3.9 ms of CPU time before, 6.9 ms after the extraction, and about 15 ms at `a521128` on a heavily loaded machine, with retention, gateways and recovery added.

## Assertions

`replication/invariants.go` asserts the order of the checkpoints, the continuity of the log, that no committed entry is truncated, that a term has
one primary, that a sealed primary creates no entry, and that only applied entries are acknowledged. None fired in 20,000 seeds.

## Size

Lines of the server without tests, generated code, comments, blank lines, assertions and the tools:

| Change | Lines |
|---|---|
| The extraction (`d52beb7`) | +117 |
| Three mechanisms of flow control (`82c1d97`, `8e73779`) | -224 |
| Five fixes for overload, in [flow-control.md](flow-control.md) | +27 |
| Total | -80 |

## Speed

`syncset bench --duration 8s` on 8 idle cores and tmpfs, alternately. Before is `89de2e2`. After is that with the extraction, the assertions, the three mechanisms and
permits for responses, and no other change. Thousands of operations per second:

| Workload | Before | After | Ratio of the medians |
|---|---|---|---|
| `writes` | 41.4, 49.9, 47.3 | 46.1, 49.8, 49.4 | 1.04 |
| `peak` | 39.9, 46.0, 46.7 | 43.5, 46.1, 47.0 | 1.00 |
| `bulk` | 200, 365, 383 | 321, 369, 358 | 0.98 |
| `gets` | 66.9, 68.5, 69.4 | 66.5, 70.0, 71.8 | 1.02 |

All differences are within the spread. The machine's very first run was slow.
