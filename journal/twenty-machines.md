# The peak on twenty machines

This entry comes from the unreleased commit `79917b8`. [Its port](full-nodes-port.md) says which of its changes today's code has.

Twenty 8-core machines of `4e7be89` kept up with about 340,000 writes/s for 30 s, and then the whole cluster fell to 9,000 for a second. This page has the cause, the roofline, and the limits that show only on
separate machines or in long runs. Several loops (`79917b8:journal/several-loops.md`) and one loop with less work (`79917b8:journal/loop-offload.md`) have the event loop's part.

All machines are 8-core VMs with 32 GiB behind a tunnel. They differ in speed by up to 2x, and the hypervisor withheld up to 3.5 of one machine's cores. Every run has TLS, 450 copies per node, `retention: 90d`
and `syncset bench --workload peak --connection-pool` on a schedule, with one gateway beside each generator. Rates are client writes per second. "Embedded" marks runs with a throw-away generator that contains
the gateways and skips HTTP. Unless a row lists several, it is **one run**.

## The stall

**Cause.** The first tick of the retention clock, 60 s after the index is created, closes a partition on every shard. That freezes all 450 write buffers on every node. The flusher wrote all frozen buffers one
after another and in one commit, which freed their memory only at its end. On a slow machine the new writes filled the allowance first. The node then reported itself busy, and every primary with a copy on it refused writes.
Every client soon holds a request for such a shard, so one node stops the cluster. A force merge or a first retention on an old index does the same.

We logged each commit and the buffers' size, as a share of the limit at which writes are refused. It is 62% in the steady state.

| `4e7be89`, 17,500 writes/s per node | The commit of that tick | Highest share | Lowest second |
|---|---|---|---|
| Three machines | 2.8 s for 391 copies | Not logged | 98% of the rate |
| Twenty machines | Up to 6.1 s for 434 copies | 86%, and at least 78% on four nodes | 97% |
| Three machines, one with a disk of 1,200 operations/s and 3.4 cores withheld | 8.4 s for 450 copies, from second 53.5 to 61.9 | **100% from second 60.9 to 61.9** | **324 of 52,000, in second 61** |
| The same machines with the fix, and the same budget of 1 GiB | | 77% | 50,732 |

The original run kept no logs, so this reproduces its symptom and does not examine it. No client saw a 429 here, because a gateway retries a refusal for a while. In the last row the slow machine was also declared slow, which relieved it
of its primaries; it still stored every write.

**Fix.** Frozen buffers are committed in rounds like the others. A flush that lags writes up to eight tables at once, since creating and syncing a 600 KB file takes longer than filling it: one writer was 13% busy on the fastest
machine and 60% on the slowest. Small merges share one rate, because the wave of 450 that followed doubled a node's CPU time and disk traffic for 8 s. `flush_test.go` has a test for each, which fails without it. The three were not
timed separately.

Wrong guesses: the rotation of log segments (no write waited for a segment after the first second), the loop device under the first run's data, and tier merges that become due together.

## What set the p99, in the order found

| Limit | Evidence | Change | Gain by itself |
|---|---|---|---|
| The load side | A gateway and a generator each cost 60 to 100 us per request. Three machines for 100,000 writes/s fell 3 s behind while the nodes used 1.7 cores | At most 25,000 writes/s per machine. `--connection-pool` reuses the last connection, and the generator runs with `GOMAXPROCS=3` | At 23,000 writes/s, the threads took the generator from 1.98 to 1.67 cores. The pool saved no CPU time, and a tenth of the gateway's memory |
| A gateway's collections | One every 6 s, each in a second in which that gateway's p99 rose by 10 to 110 ms | `GOGC` is 400, within the budget | One every 37 s. The resident memory rose from 370 to 820 MB at 27,000 requests/s |
| Write buffers of a 16 GiB budget | They grew to 1.2 GB of fresh pages, which cost a quarter of a core on the loop. The first tick then flushed all of it, at a p99 of 264 ms on twenty machines | Flushing starts at 384 MiB at most. The rest of their share is allowance | Not isolated. At 60,000/s per node and before the next change, 900 MiB had a p99 of 354 ms and 384 MiB one of 2,228, with more of the CPU withheld |
| A node's collections | The block cache grew to 1.2 GB, in 800,000 linked objects. Marking took 200 to 350 ms every 5 s, and iterations took 50 to 90 ms meanwhile | The block cache has at most 128 MiB, and the row cache 256 | 57,000/s per node, embedded, with 96 MiB each: p99 from 240 to 125 ms, and memory from 3.3 to 1.6 GB |
| BBR | These kernels default to it. Every 10 s it shrinks a busy connection's window to four segments for 200 ms | Connections between nodes replace it by Reno | See below |

## Roofline

`benchmarks/roofline` moves the same frames, log writes, syncs and table bytes, and does nothing else. On three nodes, for 30 or 40 s each:

| Writes/s per node | Variant | p50, p99, longest wait in ms |
|---|---|---|
| 30,000 | BBR | 9, 14, 22 |
| 60,000 | BBR | 10, 90, 145 |
| 60,000 | BBR, no tables | 10, 95, 162 |
| 60,000 | BBR, half the bytes in frames and the log | 9, 13, 24 |
| 75,000 | BBR | 11, 55, 163 |
| 60,000 | Reno | 10, 19, 144 |
| 80,000 | Reno | 11, 16, 161 |

We first read the second row as the machines' limit. With Reno they carry 80,000 writes/s per node with time to spare. A rare stall of 150 ms remains, whose cause we did not find. In syncset itself the gain of Reno was
within the noise of one pair of runs, whose embedded gateways still used BBR.

## Alternatives that were not kept

| Alternative | Result |
|---|---|
| `GOGC=300` on nodes, at 57,000/s per node, embedded | p99 167 ms against 125, and twice the memory. A collection every 6 s instead of 2, each as long |
| A budget of 2 GiB instead of 16, at 45,000/s per node, before the caps | The same p50 of 27 ms. One generator with 2 cores withheld set the p99 of both |

## Runs whose results were lost

A five-minute run of the changed code on twenty machines with a rack loss, and five-minute runs beside `4e7be89` on three, were made. Their raw output and the scripts were outside git, and were lost before the figures were written down.
**Nothing is claimed from them.** The only figure that remains from twenty machines is of `4e7be89`, which kept up with 350,000 writes/s for 65 s at a p99 of 104 ms. So that release does about twice as well on these machines as its first
measurement suggested.

Commit the scripts before an expensive run, and its figures directly after it. The run was repeated (`79917b8:journal/final-150-machines.md`).
