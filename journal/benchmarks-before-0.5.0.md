# Benchmarks before 0.5.0

This was the manual's page until the final code of 0.5.0 was measured. Only its links have changed. [Benchmarks](../docs/benchmarks.md) has the current figures.

The sections up to [Standby site](#standby-site) are from the development of this release, 0.5.0. Those from [Earlier releases](#earlier-releases) on are not, and [Upgrade](../docs/upgrade.md#releases) lists the commits of the releases.
Nothing has been measured on full nodes. **Bold** marks a missed target.

Unless a section says otherwise:

- The machine is one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, shared by all processes.
- The load comes from [`syncset bench` or `syncset scenario`](../docs/load-testing.md): skewed 300-byte documents with three copies, five writes to one read.
- Requests are sent on a schedule, and a wait counts from the scheduled time through all retries.
- Every answer is checked, and every acknowledged write is read back. No run lost a write or returned a wrong answer.
- A cell lists each run.

## 24 nodes in three zones

The target is 350,000 writes/s and 100,000 reads/s on 24 nodes of 8 cores and 5 TB, with one of three zones down, at a p99 of 50 ms. [`benchmarks/machines`](../benchmarks/machines/README.md) offered that load
to 3,000 shards, through gateways and with TLS. A zone and the controllers' leader were cut off for 100 s of 290, and a backup started 10 s earlier.
The nodes held at most 13 GB each. They were virtual machines on shared hosts, and a round trip took at least 2 ms.

Two runs of nearly the same code differed greatly. In the first, the hosts took about a tenth of the nodes' CPU time. In the second they took about a fifth, and over half from several nodes.
Disks also stalled on 14 nodes, and one was limited to 19 MiB/s for 30 s of the outage on purpose. Neither run lost a write or gave a wrong answer.

| Cells with three figures: single writes; depot batches; reads | `e32486b8` | `2cd5c641` |
|---|---|---|
| p50 while healthy, ms | 21; 41; 20 | 29; 115; 26 |
| p99 while healthy, ms | **132; 309; 109** | **13,500; 2,474; 10,289** |
| p99 with the zone down, ms | **130; 178; 114** | **42,467; 14,549; 19,530** |
| p99 after its return, ms | **561; 1,458; 122** | **60,555; 15,270; 60,293** |
| Longest wait at the zone's loss | **0.75 s** | **26 s** |
| Operations abandoned after 60 s | 0 of 130 million | **823,531** of 119 million |
| Backup | 214 s | Unfinished after 240 s |
| Nodes that were not in sync 130 s after the return | 2 | 18 |

The second run's healthy p99 comes from one starved generator, and is about 1 s without it. [The journal](where-the-time-goes.md) has each phase's use of the hardware, and the causes.

## The slice

[`syncset scenario slice`](../docs/load-testing.md#run-the-slice) runs an eighth of that target: 43,750 writes/s and 12,500 reads/s on three nodes of 8 cores, with a backup and the loss of a zone. The nodes and the backup share
one virtual disk, to which the logs and flushes alone write 260 MB/s. The figures are from one run of `e877eeb`, with 3.8 GB per node and phases of 80, 50 and 80 s. **It misses every target.**

| ms | Target | Single writes | Depot batches | Reads |
|---|---|---|---|---|
| p99 while healthy, with the start of the backup | 50 | **379** | **146** | 42 |
| p99 with the zone down | 50 | **334** | **180** | **56** |
| p99 after the zone's return | 50 | **112** | **133** | **59** |
| The worst second's p99 | 200 | **594** | **614** | 195 |
| The longest wait | 300 | **622** | **614** | 265 |

A typical healthy second had a p50 of 9 ms and a p99 of 40 ms. The worst seconds fell in periods in which a log sync took 10 to 17 ms instead of 1.5. The backup took 70 s, and the catch-up 94 s, of which 80 were under load.
The journal has [the bytes by purpose](disk-bytes.md), and [the earlier runs](slice-scenario.md).

## The write path

These are three alternating runs of release 0.4.0 and of the code for 0.5.0, in which a write waits for one round trip and one sync. A ratio compares the medians.
`benchmarks/write-latency.sh` sends 16,800 requests/s to an index with a retention.

| | 0.4.0 | 0.5.0 | Ratio; target |
|---|---|---|---|
| 6 nodes, 120 shards: p50, ms | 5.7, 5.4, 5.4 | 2.4, 2.3, 2.4 | **0.43**; 0.4 |
| Their p99, ms | 14.4, 11.8, 11.2 | 6.2, 6.2, 6.3 | **0.53**; 0.5 |
| Their requests per CPU-second | 1,965, 1,984, 1,974 | 2,002, 2,124, 2,108 | 1.07; 1 |
| 20 nodes in 10 racks, 3,000 shards: p50, ms | 12.7, 11.8, 11.9 | 3.3, 3.1, 3.2 | 0.27; 0.3 |
| Their p99, ms | 23.2, 23.6, 20.4 | 12.2, 11.2, 10.2 | 0.48 |
| Their requests per CPU-second | 987, 1,000, 1,004 | 983, 977, 958 | **0.98**; 1 |

`benchmarks/saturation.sh` saturated three nearly empty nodes of 8 cores each, with 250 shards, for 3 or 4 s per workload and without a read-back. Their shared disk limits the batches.
With 4,000 connections, single runs on 2 and 4 cores per node reached 85,000 and 141,000 requests/s. The journal analyzes [the event loop](stripes.md) and [the CPU time](cpu-time.md).
In another series, 0.4.0 reached up to 39,000 for `busy-parcels`, which would make the last ratio 3.0.

| Thousand operations per second | 0.4.0 | 0.5.0 | Ratio; target |
|---|---|---|---|
| `peak`, 1,000 connections | 70, 72, 80 | 98, 130, 127 | **1.76**; 2 |
| `peak`, 2,000 connections, TLS, two gateways and 4 cores per node | 98, 105, 109 | 113, 120, 129 | 1.15; 1 |
| That per CPU-second | 13.0, 14.1, 14.5 | 12.1, 12.6, 13.6 | **0.89**; 1 |
| `peak`, 4,000 connections | 123, 121, 134 | 197, 187, 193 | **1.57**; 2 |
| `depot-batches`, 100 connections | 122, 131, 136 | 203, 198, 185 | **1.51**; 2.5 |
| `busy-parcels`, 500 connections, in [later runs](history-pages.md#results) | 19, 19, 19 | 109, 116, 117 | 6.1; 3 |

## One slow machine

`benchmarks/slow-node-trials.sh` ran at `8e784f25`, with nine nodes, one gateway and the data in memory. Each row has 21 trials. The ratio compares the writes' p99 in the fault's seconds 5 to 7 with that before it.

| Fault | Requests/s | Named as slow after, s | Trials with a ratio of at most 1.3 |
|---|---|---|---|
| Paused for 40 of every 70 ms | 300 | 1.0 to 1.6 | **20** |
| 80 ms late | 300 | 0.6 to 0.9 | **17**; the others up to 1.83 |
| Paused | 30,000 | 0.9 to 1.3 | Not valid: the cluster had a backlog before the fault |
| 80 ms late | 30,000, near saturation | 0.6 to 0.8 | **8**; the others up to 4.8 |

[The journal](stable-slow-node-handling.md#real-processes) also has runs with many nodes of uneven speed.

## Overload

`benchmarks/overload.sh` offers twice their capacity to three nodes of one core each, with the data in memory. A client that times out reconnects. [The journal](cost-of-overload.md#result) has the rates.

| Clients' timeout | Share of the capacity that is served | Target |
|---|---|---|
| 5 s | **0.75, 0.82, 0.83** | 0.9 |
| 300 ms | **0.67**, 0.72, 0.80 | 0.7 |
| 300 ms, with TLS | **0.24, 0.49, 0.46** | 0.7 |

In `syncset scenario cluster-pause`, 15,000 TLS clients reconnect after a pause of the whole cluster. Four idle cores drained the backlog in 10, 10 and 10 s. Two cores of a busy machine [**did not drain** it](bugs/cluster-pause.md).

## Background work

One run of `syncset scenario node-rebuild --copy-size 400MiB` at `e3e4caa`, with 12 nodes and 3,000 requests/s, rebuilt a lost node at 104 MB/s into each of three nodes, and raised the p99 1.28-fold. A time limit ended its read-back.
[The slice](#the-slice) shows a backup and a catch-up on a disk without spare bandwidth.

On three nodes at `a4acb549`, batches that saturated the cluster stored 71,000, 57,000 and 72,000 writes/s. Single requests beside them had a median of 87, 45 and 52 ms, and a p99 of 344, 143 and 133 ms.
[The journal](fair-scheduler.md#on-real-processes) has the method.

## Secondary indexes

`benchmarks/queries/run.sh` starts three nodes, and checks one value of each search's answer. The index has the entries `order_reference` and `depot,time`. These figures are with `CORES=8`. The first table is of commit `0c77249d`.

| Three copies | Flags and steps | Result | Target |
|---|---|---|---|
| Batches of 1 KB scans, thousand writes/s, without the entries; with them | `-shards 375 -documents 2000000 create [index] fill`, alternately | 156, 194, 158; 167, 158, 152 | At most 20% fewer |
| Their CPU time for each write, µs | The same | 61, 46, 50; 69, 65, 66 | |

The next figures are of `6f0160c9`, with the data in memory and `DEV_FLAGS=--node-flag=--memory-budget=8GiB`. One `-shards 3000 -documents 20000000 -document-size 100 -batch-size 10000 -duration 5s create index fill` preceded three runs of the steps.

| p99 with 20 million scans in 3,000 shards of three copies, ms | Steps | Runs | Target |
|---|---|---|---|
| An order's scans, of 100 searches | `order` | 72; 50; 54 | 100 |
| A depot's newest 100 scans | `newest` | **115**; 59; 84 | 100 |
| 5,000 single writes/s alone, and beside 64 clients that repeat each search | `writes writes+newest writes+order` | 5.2, 4.2, 4.0; 4.1, 3.3, 3.1; 3.9, 3.7, 4.2 | 1.5x |
| Those writes alone, and in the first 5 s of a third entry's build | `writes writes+build` | 3.4, 4.7; 5.2, 4.4; 3.5, 4.3 | 1.5x |

The first search after the fill took **0.9 s**. With the default budget of 1 GiB, [that fill exhausted the nodes' memory](secondary-indexes.md#twenty-million-scans-with-three-copies), and the searches directly after it had a p99 of **12 and 32 s**.
On four shared cores and without replicas, such searches took at most a fifth of OpenSearch's CPU time, and writes to 24 shards at most a sixth. [The journal](secondary-indexes.md#comparison-at-3000-shards) has the conditions.

## Standby site

`go test ./tests/standby -run '^$' -bench Slice -benchtime 1x -load-fraction 0.82 -phase 8s -standby-directory /dev/shm` replicates 375 shards of three copies between two secure clusters of three nodes, through a proxy that adds 80 ms.
The source takes about 43,500 writes/s of 1 to 1.5 KB. Both clusters are nearly empty and share one machine with 32 cores. The source's nodes share its disk, and the standby's data is in memory.

The catch-up is from three runs of `-bench CatchUp` at `28c7a49`, after outages of 8 s.
The lag and the CPU time are from `-bench SourceCost -phase 5s -outages 1`, and the catch-up from beyond the log from `-bench BeyondLog -phase 10s -log-retention-size 256MiB`, both at `6f0160c9`.
In the first of their three runs, the cores waited 79 s for their host, against 3 to 5 s in the others, and [neither benchmark finished](standby.md#three-more-runs).
The other rows are from the two of three runs of `ac63041` that completed. In the third, the standby did not catch up, which led to [the changes since](tests/standby.md#catching-up).

| | Target | Runs |
|---|---|---|
| Lag, p99 of each phase | 1 s | **2.0**; 0.32, 0.60; 0.32, 0.29 s |
| Added to the source's CPU time per write | 15% | Unfinished; -3.0%; 3.8% |
| Catching up under that load | 87,500 writes/s | 102,000, 101,000; 101,000, 107,000; 102,000, 103,000 |
| The same from beyond the source's log | 87,500 writes/s | Not started; 105,000; 110,000 |
| From the source's loss to acknowledged writes, with an immediate promotion | 5 s | 0.45; 0.43 s |
| Writes missing until `--recover-tail` | The last second's | The last 0.14; 0.15 s |

## Earlier releases

The remaining figures have not been measured on this release, whose writes take one round trip and one sync instead of two. Each names its commit.

## Full scale

These are single runs of `4e7be89` on nearly empty nodes, with `syncset bench --workload peak`, TLS, and one gateway for each generator. The virtual machines are noisy, and their
network is a tunnel that takes about as much CPU time as syncset does. Without a fault, 150 machines at 350,000 writes/s had a p50 of **17 ms** and a p99 of **63 ms**, against
targets of 14 and 45. Single seconds reached a p99 of 150 ms.

| Milliseconds | A rack is cut off | A rack loses power | A rack and the leader are lost | Targets |
|---|---|---|---|---|
| 150 machines, 350,000 writes/s: the worst second's p99 | 90 | **150** | **305** | 100, 100, 200 |
| The longest wait in those runs | 291 | **526** | **524** | 300 |
| 1,000 nodes on 200 machines, 200,000 writes/s: the worst second's p99 | **405** | **745** | **2,326** | 250, 250, 500 |

Twenty 8-core machines carried about 8,700 writes/s each for 12 s, at a p99 of 86 ms. At nearly twice that load they kept up for 30 s. Then the cluster fell to 9,000 writes/s for
a second, and answered 429. The cause is not known.

## Thirty machines

Thirty 4-core nodes in 10 racks, five controllers and 600 shards, without TLS. Generators on their own machines, each with a gateway, run `syncset bench --workload peak` at
84,000 requests/s in total on 4,000 connections. The virtual machines differ in speed by up to 4x, and a bare round trip under this load takes 3.4 ms (p99 14).

The faults ran at `33a46a3`, before `4e7be89`, with 3 GiB of tables per node and a cold cache. The figures count all clients: five generators use gateways, and four connect to the racks that survive. The steady p99 is 45 ms.

| A rack, for 8 s | Worst second's p99, ms | Target | Longest wait, ms | p99 of the next second | Worst p99 during its return |
|---|---|---|---|---|---|
| Is cut off | 162, 166, 165 | 200 | 264, 252, 272 | 39, 47, 53 | 57, 51, 55 |
| Loses power | 130, 133, 129 | 200 | 251, 240, 255 | 61, 39, 49 | 50, 54, 59 |
| Is cut off with the leader | 257, 266, 249 | 400 | 409, 363, 357 | 51, 51, 48 | 77, 76, 52 |

No other node was evicted. Three of 27 million requests ended with an unknown outcome, eight seconds after a rack's return.

![Latency through nine rack faults](images/thirty-machines.svg)

The same cluster then ran for 30 minutes without an injected fault, at a p50 of 20 ms and a p99 of 117. No running node was declared down, and no copy of one was removed.
One virtual machine was lost after 29 minutes 24 seconds, which cost the clients of other nodes about 250 ms.

Steady latency was measured on empty nodes at `1da1860`, before `4e7be89`, in runs of 12 s that alternated with `c95852f`. One of ten generators fell behind and is left out; [the journal](thirty-machines.md) has it too.

| Clients | p50, ms | p99, ms | Relative to the medians of `c95852f` | Target |
|---|---|---|---|---|
| `c95852f`, to any node | 23.7, 24.7, 23.7 | 85, 67, 57 | | |
| To any node | 23.4, 24.2, 21.8 | 74, 58, 52 | **0.99, 0.87** | 0.7 |
| Through gateways, which use 93 µs of CPU per request | 15.2, 16.3, 15.0 | 48, 47, 41 | **0.64, 0.70** | 0.45 |

## Against other stores

Each cell says how many times more operations syncset does per server CPU-second, in three rounds. Both commits are from before `4e7be89`. Every store has three copies and fsyncs all before it replies; etcd fsyncs two.
Clients saturate the store. A routed client sends each request to its primary. [The journal](peer-comparison.md) has the absolute figures, with etcd's, and analyses the misses.

`go run -C benchmarks/peers . --duration 3s --warm-up 45s --baseline OLD_BINARY`, at commit `a268df4`, installs the stores with `micromamba` and alternates between them. The data fits in memory.

| Against the better of OpenSearch 3.5 and MongoDB 8.3 | `a268df4` | `c95852f` | Target |
|---|---|---|---|
| Single writes | 9.6, 9.0, 8.6 | 9.2, 9.1, 7.7 | No lower |
| Bulk writes | 4.5, 3.1, 4.0 | 4.0, 4.4, 2.8 | No lower |
| Gets | 5.0, 5.3, 4.5 | 5.6, 4.9, 3.7 | No lower |
| Histories; routed | **4.4, 4.4, 3.6; 4.9, 4.99, 4.6** | 4.1, 3.9, 3.5; 4.8, 4.9, 4.4 | 5 |
| Routed single writes, against Valkey 9.1 | **0.5, 0.6, 0.6** | 0.5, 0.7, 0.5 | 1 |

`--documents 20000000 --parcels 500000 --duration 10s --peer-memory 4`, at commit `33a46a3`, first fills each store to 20 million documents per node, near the limit of the disk, and counts deferred compactions.
Each peer and syncset ran in turn on one noisy 8-core machine. A peer had 21 GiB of memory, and syncset 9. A sample of the writes was read back.

| `33a46a3` against | OpenSearch | MongoDB | Target |
|---|---|---|---|
| Single writes | 9.4, 8.9, **7.5** | 17.7, 17.9, 14.5 | 8 |
| Bulk writes; the whole fill | 4.6, 5.7, 6.5; **3.6** | 25, 31, 17; 19 | 4 |
| Gets | **2.2**, 3.5, 3.6 | **2.3, 2.5, 2.1** | 3 |
| Histories | **4.9**, 6.0, 9.5 | **2.7, 2.7, 2.5** | 5 |
| Longest wait of scheduled writes during the fill, ms: syncset; the peer | 97; 9,501 | 62; 6,453 | 100 |

## Storage and retention

`BenchmarkLifecycle` in `internal/engine` fills one engine with 90 days of scans. It ran at `c492d73`, before `4e7be89`. Each column is one run, and times are CPU time.
[The journal](partitions.md) has the commands, profiles and other runs.

| One engine | 300 million documents in 512 MiB, on a busy machine | 75 million with UUIDs in 128 MiB, on an 8-core VM | Target |
|---|---|---|---|
| A create's lookup, µs | 9.6 | **11.2** | 10 |
| A history, µs; its disk reads | 285; 1.81 | 285; 1.89 | 300; 2.5 |
| Bytes written; bytes stored, per write | 462; 80 | 543; 95 | 1,000; 125 |
| Thousands of writes/s in the first tenth; in the last | **169; 61**, following the machine's load | **163; 102** | Within 20% |

Three 8-core machines held a 13 GB copy each and took 2,333 writes/s, at `6eee411` and `79dad1e`, before `4e7be89`. Their links carry only 67 MB/s, which limits fills and rebuilds.

| One shard | Measured | Target |
|---|---|---|
| Bulk fill, writes/s | **141,000 to 167,000** | 200,000 |
| p99 in the second that the primary is killed, ms | **136**, 98, **105** | 100 |
| p99 from the third second on, ms | **7 to 15**, with single seconds at **38** and **73** | 10 |
| Rebuild within one machine; between machines, s | 27.7, 14.8, 15.9; **92** | 30 |
| `verify`, s | **25.6**, 16.4, 16.9 | 20 |

In `BenchmarkDeletes`, also before `4e7be89`, deleting 100,000 documents of 2 KB shrank their tables from 129 MB to 0.6 MB.

## Failover on one machine

`benchmarks/rack-failures.sh` fails one of ten racks under 30 nodes, 3,000 shards, 8,000 connections and 10,000 writes/s. No healthy node was declared down.

| Longest wait, ms | Clients of surviving nodes | All clients of three gateways | Target |
|---|---|---|---|
| A rack crashes | 87, 74, 80 | 75, 74, 68 | 100 |
| A rack goes silent | 171, 156, 158 | 152, 164, 150 | 250 |

`syncset scenario NAME --nodes 30 --rate 12100 --connections 6000 --warm-up 3s --baseline 3s --duration 2s --request-timeout 500ms` ran at `05d077e`, before `4e7be89`.
That is 10 racks, 3,000 shards and 10,000 writes/s. No healthy node was declared down, and no client of a surviving node saw an error.

| Longest wait, ms | Clients of surviving nodes | Target |
|---|---|---|
| `node-silent` | 133, 143, 135 | 200 |
| `leader-silent`, with a silent rack | 172, 174, 150 | 400 |
| `leader-crash`, while removals are pending | 174, 158, 174 | 400 |
| `leader-partition`, likewise | 192, 156, 157 | 400 |

A client of a silent node waits for its own timeout, once for each silent node that it tries. These runs had `--shards 600 --rate 3000 --connections 3000`, at commit `488fda4` on a busy machine.

| Longest wait, ms | Clients of surviving nodes | All clients, with their 500 ms timeout |
|---|---|---|
| `rack-silent` | 124, 134, 137 | 1,513, 1,011, 1,015 |
| `node-silent` | 128, 130, 130 | 507, 509, 510 |
| `leader-silent` | 132, 140, 136 | 1,009, 1,011, 1,018 |

| Other figures from before `4e7be89` | Result |
|---|---|
| Idle leader of 1,000 simulated nodes and 20,000 shards (`BenchmarkControlPlaneAtScale`) | 0.59, 0.54, 0.55 cores |
| Distributing a silent rack's entry there; the whole failover | 53, 49, 63 ms; 274, 260, 254 ms |
| Idle node with 300 copies (`idle`), % of a core: median; busiest of 30 | 0.5, 0.5, 0.5; 2.0, 1.3, 1.2 |
| Evictions in 30 minutes at 1,000 requests/s on a busy machine (`steady`) | 0 |
| Evictions in 10 minutes at 500 requests/s, with 10 to 30 ms of delay and 1% loss (`benchmarks/lossynetwork`) | 0 |
| Time without a node's copies after a wrong eviction (`node-stall`) | 214, 201, 198 ms |

## Gateways

These runs are from before `4e7be89`: `787f52e`, or `48c2397` for the last two waits. The cluster has 30 nodes in 10 racks, 3,000 shards and no TLS. The waits count all clients, and none saw an error.

| Longest wait, ms | Runs | Target |
|---|---|---|
| Default Go client, silent rack, with 1; 64 workers (`BenchmarkSilentRack` in `tests/clients`) | 153, 151, 160; 147, 162, 156 | 250 |
| Default JavaScript client, likewise | 172, 175, 173; 159, 174, 147 | 250 |
| `syncset scenario leader-silent --gateways 3 --nodes 30 --rate 12000 --connections 3000 --warm-up 2s --baseline 1s --duration 1s` | 162, 162, 190 | 400 |
| `node-silent`, likewise | 140, 139, 136 | 200 |
| `leader-crash`, while removals are pending | 198, 174, 193 | 400 |

| One gateway, 6 nodes, `syncset bench --workload peak --duration 2s` | 2,000 requests/s | 20,000 requests/s |
|---|---|---|
| The gateway's CPU per request, µs | 169, 167, 153 | 66, 64, 44 |
| p50 through the gateway, ms | 1.52, 1.56, 1.34 | 3.17, 3.44, 2.59 |
| p50 to any node; straight to the primary | 1.50, 1.49, 1.27; 1.30, 1.28, 1.09 | 2.30, 2.66, 2.13; 2.01, 2.14, 1.78 |

## Scanner logins

In `go test ./tests/deployment -run '^$' -bench RackReconnection -benchtime 1x`, ten nodes serve 20,000 users over TLS, and one node is killed. The last of its 2,000 scanners
had reconnected and written after 0.85, 0.91 and 1.89 s, against a target of 2 s. No request failed. The runs are from before `4e7be89`, on a busy machine.

## Change feed

`go test ./tests/transfer -run '^$' -bench ConsumerCost -benchtime 1x -phase-duration 10s -scan-rate RATE`, with `-gateways=false` for the last two rows. Twelve consumers follow 3,000 shards
on three nodes, beside an equal cluster without consumers. The runs were recorded in `494e3c7`, on a busy machine. The lag includes the write, and the documents are not checked.

| Consumers | Scans/s | Node CPU (target +15%) | Lag p99, ms (target 100) |
|---|---|---|---|
| Through a gateway | 0 | At most +0.004 cores in all | |
| Through a gateway | 200 | +6%, +3%, +3% | 76 to 81 |
| Through a gateway | 3,000 | +4%, +2%, +1% | 87 to **175** |
| On the nodes | 200 | +10%, +9%, +7% | **210 to 219** |
| On the nodes | 3,000 | +5%, +5%, +3% | **217 to 263** |

`go test ./tests/transfer -run '^$' -bench Pages -benchtime 1x -large-shard-documents 2000000` ran at `a268df4`, before `4e7be89`, on an 8-core virtual machine.

| Milliseconds per 1,000 documents | Shard of 30,000 | Shard of 2 million |
|---|---|---|
| Feed | 2.6, 3.3 | 3.3, 3.4 |
| Resuming after 20,000 changes, with the log trimmed | 3.4, 4.4 | 2.9, 4.6 |
| Scroll | 2.6, 2.2, 1.2 | 2.4, 2.3, 2.7 |
| Scroll directly after a bulk load; its first page, which sorts the write buffer | 1.9, 2.3, 2.6; 9, 9, 16 | 3.1, 3.2, 4.3; **44, 50, 61** |

## Backup and restore

`go test ./tests/backup -run TestLargeShard -v -timeout 0 -shard-size 10000000000` needs `SYNCSET_TEST_SEAWEEDFS` and 50 GB under `$TMPDIR`. It puts one shard of 10 GB on three nodes. They and SeaweedFS ran on one
overloaded 32-core machine, with all files in memory and the default limit of 134 MB/s. With faults, one request in 20 fails, the server is down for two minutes, and the primary is killed halfway. These two runs were recorded in `7a10487`:

| | Without faults, per node | With faults | Bytes sent twice |
|---|---|---|---|
| Snapshot | 101 and 113 MB/s | 228 and 212 s | 5.4 and 5.3%; **25%** for a shard of 2 GB |
| Restore of three copies | 115 and 124 MB/s | 232 and 210 s | 0.8 and 1.5% |

At the lower rates, 40 TB on 150 nodes would take 44 minutes and 1.4 million requests to back up, and 1.9 hours and 4.1 million requests to restore.

Those rates are now upper limits, because a backup slows down while it delays writes. `scripts/benchmark-backup` measures the effect on clients, and [the journal](backup.md#speed) has its earlier runs.
In two runs at `4e7be89`, the snapshot after 5% of new data sent **26%** and 11% of the data, against a target of 15%. In 13 earlier runs it sent 4 to 13%.

`go test ./tests/backup -run TestRestoreAtSize -v -timeout 1h`, with the flags below, restores nearly empty shards with three copies into a new cluster, on one busy machine with 32 cores and one disk. The runs were recorded in `15edbed`.

| Flags | Restore |
|---|---|
| `-shard-count 3000 -index-count 1 -user-count 2` | 12 to 16 s, in six runs |
| `-shard-count 20000 -index-count 10000 -user-count 100000 -node-count 6` | 99 s, in one run |
