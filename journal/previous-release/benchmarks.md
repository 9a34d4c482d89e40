# Benchmarks

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

This page has the runs on separate machines. The runs on one machine are in [failure scenarios](failure-scenarios.md),
[overload and rebuilds](overload.md), [gray failures](gray-failures.md) and [efficiency](efficiency.md), which compares with
OpenSearch and MongoDB. No run lost an acknowledged write or returned a stale or wrong answer.

Each section names its commit. The [full load per node on 30 machines](#full-load-per-node-on-30-machines) lacks one later fix, for corrupt files. The other runs predate the
current admission control, key filters and link relay.

## Method

- **Machines:** AMD EPYC VMs with 4 GiB per core, whose speeds differ by up to 2x. Their network is a user-space tunnel that
  runs on the VMs' own cores and takes more CPU than syncset does. A round trip from a client takes 2.3 ms when idle, and
  4.7 ms (p99 22 ms) at full load. A real data-centre network was not available.
- **Cluster:** 10 racks, 5 controllers, 20 shards per node with 3 copies, TLS and authentication, default settings unless stated.
- **Load:** `syncset bench --workload peak` from many machines, merged with `bench merge`: Zipf-skewed
  300-byte single writes and 0.2 reads per write, open-loop. Latency counts from the scheduled time. In fault runs, clients
  connect only to the racks that survive. Every acknowledged write is read back, except in the scaling runs.
- Each row is one run unless it lists three values.

## Full load on 150 machines

Commit `cb09abb`; 8 cores per node; 3,000 shards; 60 generators with 20,040 connections; 350,000 writes/s and 70,000 reads/s.

| Five minutes without a fault | Result | Target |
|---|---|---|
| Acknowledged writes per second | 349,892, with no error | 350,000 |
| p50 | 25 ms | |
| Write p99, read p99 | 73 ms, 66 ms | 25 ms: **missed** |
| Longest wait | 2.9 s, when several nodes stalled at once for an unknown reason | |
| CPU of a machine, measured from outside | 63% (median of all machines, generators included) | 60%: **missed** |
| CPU of the node process | 1.1 cores | |
| Read back | 85.9 million documents; `verify` matched 9,000 copies in 3.5 s | |

With 4 cores per node the same load was served at a p50 of 37 ms, but machines were 65 to 70% busy and some generators fell
seconds behind.

![Five minutes at full load](images/full-scale-steady.svg)

| Fault at that load | Worst second's p99 | Longest wait | Target | Raft entries | Green after the return |
|---|---|---|---|---|---|
| Rack cut off silently for 8 s | 647 ms | 1,097 ms | 1 s: **missed** | 13 | 2.1 s |
| Rack loses power for 10 s | 582 ms | 713 ms | 300 ms for a crash: **missed** | 3 | 4.4 s |
| Rack and control-plane leader cut off for 8 s | 971 ms | 1,326 ms | 2 s | 8 | 1.2 s |

No client saw an error. Green is timed from the first returning node's registration. A write needs both survivors, so re-sync
time is included in the longest wait; it was not timed apart. So is the time that requests queue behind blocked connections.

![A rack is cut off](images/full-scale-rack-partition.svg)
![A rack loses power](images/full-scale-rack-power.svg)
![A rack and the leader are cut off](images/full-scale-rack-and-leader.svg)

## Full load per node on 30 machines

Commit `da1e89d`; 4 cores per node; 1-core controllers; 600 shards; 8 generators with 4,008 connections; 70,000 writes/s for 100 s.

| The 56 s before the first fault | Result | Target |
|---|---|---|
| p50 | 24 ms | |
| p99 of single seconds, median and worst | 49 ms, 68 ms | 25 ms: **missed** |
| CPU of a machine, measured from outside | 86% (median of all machines) | 60%: **missed** |

| Fault, for 5 s | Worst second's p99 | Longest wait | Target | Raft entries | Slowest re-sync | Green after the return |
|---|---|---|---|---|---|---|
| Rack loses power | 354 ms | 451 ms | 300 ms for a crash: **missed** | 3 | 16 ms | 2.4 s |
| Rack cut off | 516 ms | 626 ms | 1 s | 2 | 21 ms | 0.7 s |
| Rack cut off; leader paused after the promotions | 561 ms | 713 ms | 1 s | 2 | 37 ms | 0.6 s |

No client saw an error. 5.9 million documents were read back, and `verify` matched all 1,800 copies.

![Three rack losses on 30 machines](images/full-load-30.svg)

## Scaling

Write p99 in ms over 6 s, with 8 cores and 134 connections per machine. Commits `e7239b3` (6 and 30) and `cb09abb` (150).

| Offered writes/s per machine | 6 machines | 30 machines | 150 machines |
|---|---|---|---|
| 200 | 20 | 21 | 21 |
| 500 | 25 | 30 | 35 |
| 1,000 | 29 | 36 | 43 |
| 2,333 | 29 | 46 | 68 |
| Highest rate served per machine | 5,300 | 3,500 | 2,700 |

Within a p99 of 25 ms, the highest tested rates are 500, 200 and 200 writes/s per machine; steps this coarse say little. The highest
rate served at 150 machines is 78% of that at 30 (target 70%).

## 150 nodes on 30 machines

Commit `2574a1b`; five nodes per 6-core machine, each with `--memory-budget 512MiB`; 16,000 writes/s over 8,400 connections. Each fault hit
three racks in turn, for 4 to 5 s, in one run. No client saw an error.

| Fault | Longest wait, ms | Target | Raft entries | Slowest of 300 re-syncs, ms | Green after the return, s |
|---|---|---|---|---|---|
| Rack killed | 123, 97, 164 | 300 | 4, 5, 4 | 25, 29, 18 | 0.9, 0.7, 0.8 |
| Rack cut off | 634, 665, 632 | 1,000 | 2, 2, 2 | 31, 36, 26 | 0.4, 2.6, 0.3 |
| Rack paused, then the leader | 672, 1,578, 1,379 | 2,000 | 2, 2, 4 | 30; the others not sampled | 0.7, 0.9, 0.7 |

In the last row, the first pause of the leader came after the promotions had committed. The other two count only the new leader's entries.

![Nine rack losses](images/machines-30.svg)

The following runs are from commit `81531e0`, on 8-core machines. With the leader killed 300 ms after a rack was paused, the longest waits were 1,263, 1,146
and 1,693 ms; with it paused at that time, 1,337, 1,450 and 1,324 ms.

For re-sync, a shard's primary was cut off from its replicas while bulk loads went on (nodes had `--failure-timeout 1m`), and then its
rack was killed. The times run from the kill, so they include the promotion. No write was refused.

| Promoted copy 10,000 operations behind the primary; the other survivor | First new write acknowledged, ms | All bulks acknowledged, ms |
|---|---|---|
| 3,000 further behind | 369, 217, 319 | 861, 458, 469 |
| 3,000 ahead, and paused during the seal | 333, 313, 333 | 589, 536, 556 |

## Headroom: 1,000 nodes

Commit `835b207`; ten nodes on each of 100 3-core machines, each with `--memory-budget 512MiB`; 4-core controllers; 20,000 shards; 10,000 writes/s
over 10,800 connections, which keeps those machines half busy. That is far below the full load per node.

| Figure | Result |
|---|---|
| Registering all nodes; creating the index | 1.5 s; 3.7 s |
| Steady p50, and p99 of single seconds | About 17 ms, up to 101 ms |
| Leader's CPU | 0.42 cores; at most 0.8 during a rack loss, 1.2 during its return and 1.6 at the start |
| One node's connections to peers, and resident memory | 923, 98 MB |
| `verify` | 60,000 copies match, in 8.8 s |

| Fault of a rack of 100 nodes | Worst second's p99 | Longest wait | Target | Raft entries | State distribution | Slowest re-sync | Green after the return |
|---|---|---|---|---|---|---|---|
| Power cut | 668 ms | 1,113 ms | 300 ms: **missed** | 9 | 475 ms | 214 ms | 2.0 s |
| Cut off | 782 ms | 1,103 ms | 1 s: **missed** | 2 | 356 ms | 136 ms | 6.6 s |
| Paused with the leader | 1,343 ms | 1,820 ms | 2 s | 5 | 423 ms | 222 ms | 3.9 s |

State distribution runs from the last entry until the slowest live node has applied it. After the partition healed, two requests hit the
clients' 5 s timeout; [the journal](../full-scale.md) has the analysis.

![Three rack losses at 1,000 nodes](images/headroom.svg)

## Power loss

Commit `374c0e6`; 30 machines at 25,000 writes/s. Power was cut, which discards unsynced data, to one node, to all three holders of a
shard, and to all nodes and controllers. Every acknowledged write was read back, and `verify` passed.

## On one machine

| Scenario | Verdict |
|---|---|
| [Rack loss, leader loss, re-sync, return and maintenance](failure-scenarios.md) | Every wait is met. The p99 of unaffected shards is **missed** in most silent losses |
| [Gray failures](gray-failures.md) | Met |
| [Overload, backlog uploads and rebuilds](overload.md) | Goodput and the p99 beside uploads are met on an idle machine. **Missed** in some runs: no false eviction, recovery from a burst, and the p99 beside rebuilds |
| [100 million documents per node](efficiency.md#with-100-million-documents-per-node) | Memory and restart time are met. The ratios to the peers and the longest stall are **missed** |

Nothing was measured at 40 TB (800 GB per node): sizing extrapolates.
