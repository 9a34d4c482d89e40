# Figures by commit

These are the targets and the runs up to `714f834`. [Benchmarks](../docs/benchmarks.md) has the current figures.

Each measurement names its commit. `c95852f` is the first release and `4e7be89` the second. A figure from `4e7be89` or before it has not been measured again on today's code,
and that includes every run on separate machines but [1,000 nodes](#1000-nodes), [one slow machine](#one-slow-machine) and [the standby site](#standby-site). Nothing has been measured at 40 TB. **Bold** marks a missed target.

Unless a section says otherwise:

- The machine is one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, shared by all processes.
- The load comes from [`syncset bench` or `syncset scenario`](../docs/load-testing.md): skewed 300-byte documents with three copies, five writes to one read.
- Requests are sent on a schedule, and a wait counts from the scheduled time through all retries.
- Every answer is checked, and every acknowledged write is read back. No run lost a write or returned a wrong answer.
- A cell lists each run.

## Full scale

These are single runs of `4e7be89` on nearly empty nodes, with `syncset bench --workload peak`, TLS, and one gateway for each generator. The virtual machines are noisy, and their
network is a tunnel that takes about as much CPU time as syncset does. Without a fault, 150 machines at 350,000 writes/s had a p50 of **17 ms** and a p99 of **63 ms**, against
targets of 14 and 45. Single seconds reached a p99 of 150 ms.

| Milliseconds | A rack is cut off | A rack loses power | A rack and the leader are lost | Targets |
|---|---|---|---|---|
| 150 machines, 350,000 writes/s: the worst second's p99 | 90 | **150** | **305** | 100, 100, 200 |
| The longest wait in those runs | 291 | **526** | **524** | 300 |

Twenty 8-core machines carried about 8,700 writes/s each for 12 s, at a p99 of 86 ms. At nearly twice that load they kept up for 30 s. Then the cluster fell to 9,000 writes/s for
a second, and answered 429. The cause is not known.

## 1,000 nodes

At commit `6400b39`, 200 4-core virtual machines behind a tunnel ran five nodes each, with 20,000 shards, five controllers, TLS and default timeouts. 48 generators, each with a gateway, ran
`syncset bench --workload peak` at 200,000 writes/s. Without a fault the p50 was 11 ms, and the p99 of most seconds 35 to 75 ms. [The journal](failover-at-1000-nodes.md) has each phase.
That commit also sent primaries a preview of their own shards' records, which showed no gain and is no longer in the product.

| A rack of 100 nodes | Worst second's p99, ms | Target | Longest wait, ms | From the verdict until the promotions commit, ms |
|---|---|---|---|---|
| Is cut off | **365, 393, 387, 436** | 250 | 736, 820, 672, 935 | 154, 187, 135, 120 |
| Loses power | **272, 397, 363** | 250 | 765, 10,480, 745 | 230, 183, 139 |
| Is cut off with the leader | **1,229**, 436 | 500 | 1,647, 951 | 887, 368 |

The faults reached the machines at different times, which the waits include. In the run with 1,229 ms that made the old leader evict a second rack. The wait of 10 s was for shards that had
lost two copies, because one machine had not returned from the previous fault.

| The leader | Cores | Sends |
|---|---|---|
| Idle | 0.20 (target 0.3) | 0.4 MB/s |
| Under load | 0.43 | 1.3 MB/s |
| In the 1.25 s around a failover | 0.9 to 1.2 | 10 to 17 MB |

`go test ./tests/operations -run NONE -bench FailoverAtScale -benchtime 1x` times the phases on one machine, with simulated nodes. Its idle leader used 0.23, 0.27 and 0.27 cores at `525cfce`.

## One slow machine

Clusters of virtual machines ran `syncset bench --workload peak` at 3,750 writes/s per node, with 60 copies per node, TLS and gateways. Each got eleven faults of
30 s: delays of 30 to 250 ms, packet loss, a slow link, slow disks, pauses and a slow rack. [The journal](slow-machines.md#the-second-round) has every run. Only some writes were read back, and none of those at `43cd49a`.

| | Six machines at `4a0d606` and `f7fad1d`, 33 runs | 20 machines at `43cd49a`, 11 runs | Target |
|---|---|---|---|
| p99 from the third second on, times the steady p99 | 0.79 to 1.30, and **1.50 to 1.83** in 3 runs | 0.91 to 1.22 | 1.3 |
| Longest wait | 73 to 990 ms | 79 to 631 ms | 1 s |
| p99 after the fault, times the steady p99 | At most 1.39, and **1.54 to 2.65** in 3 runs | 0.82 to 1.21 | 1.5 |

Eleven earlier runs on 20 smaller machines had saturated load generators. Five of them reached **1.38 to 2.46** times the steady p99 during the fault, and four **1.93 to 3.14** after it.

When another rack failed beside a node that was 30 or 80 ms late or had a slow disk, the longest wait on six machines was 216 to 487 ms. Beside a node whose link cannot carry its writes,
they wait for as long as its shards need it.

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

![Latency through nine rack faults](previous-release/images/thirty-machines.svg)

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

## CPU per request

`syncset bench --nodes 6 --controllers 3 --workload peak --rate 16800 --connections 800 --duration 8s`, at commit `dee8795`, alternating with `4e7be89`, whose nodes traded latency for CPU time at this load.

| 2,800 requests/s per node | `4e7be89` | `dee8795` | Target |
|---|---|---|---|
| p50, ms | 5.09, 4.80, 4.70, 4.67, 4.61 | 2.46, 2.27, 2.16, 2.21, 2.34 | 0.6x |
| p99, ms | 8.9, 8.0, 7.6, 7.6, 7.5 | 6.0, 5.7, 5.3, 5.3, 5.7 | 10 |
| Operations per server CPU-second | 6,023, 6,500, 6,666, 6,800, 6,932 | 2,099, 2,160, 2,212, 2,177, 2,117 | |

With `--nodes 3 --workload NAME --connections 512 --parcels 5000 --duration 4s --skip-read-back` (for bulk, 16 connections and the default parcels), the clients saturate the cluster.

| Thousands per second | `4e7be89` | `dee8795` | Target |
|---|---|---|---|
| Single writes | 83, 108, 114, 115, 114 | 109, 111, 114, 109, 109 | No lower |
| The median of nine further runs | 115 | 115 | No lower |
| Bulk writes | 180, 237, 239, 251, 230 | 220, 238, 240, 231, 251 | No lower |
| Gets | 142, 149, 153, 158, 150 | 145, 151, 156, 155, 148 | No lower |
| Histories | 88, 91, 93, 96, 93 | 90, 89, 92, 95, 94 | No lower |

On three saturated nodes at `164532b`, before `4e7be89`, an atomic group (`--workload groups`) took **0.69, 0.70 and 0.66** of the CPU time of two requests, against a target of 0.65.
[The journal](smaller-node.md) says what each scheduling mechanism gains.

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
| p99 when idle; during a scrub; a rebuild; a partition's rewrite, ms | 11.7; 14.6; **37.6**; **43.0** | 2x |

In `BenchmarkDeletes`, also before `4e7be89`, deleting 100,000 documents of 2 KB shrank their tables from 129 MB to 0.6 MB.

## Failover on one machine

`syncset scenario NAME --nodes 30 --rate 12100 --connections 6000 --warm-up 3s --baseline 3s --duration 2s --request-timeout 500ms` ran at `05d077e`, before `4e7be89`.
That is 10 racks, 3,000 shards and 10,000 writes/s. No healthy node was declared down, and no client of a surviving node saw an error.

| Longest wait, ms | Clients of surviving nodes | Target |
|---|---|---|
| `rack-crash` | 70, 77, 72 | 100 |
| `rack-silent` | 155, 155, 147 | 200 |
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
| Idle node with 300 copies (`idle`), % of a core: median; busiest of 30 | 0.5, 0.5, 0.5; 2.0, 1.3, 1.2 |
| Evictions in 30 minutes at 1,000 requests/s on a busy machine (`steady`) | 0 |
| Evictions in 10 minutes at 500 requests/s, with 10 to 30 ms of delay and 1% loss (`benchmarks/lossynetwork`) | 0 |
| Time without a node's copies after a wrong eviction (`node-stall`) | 214, 201, 198 ms |

## Faults of the leader

These ran at `c0beed6` or shortly before it, on a busy machine or one small VM. [The journal](leader-faults.md) has the setups, the figures of `4e7be89`, and worse runs without spare CPU time.

| | Runs | Target |
|---|---|---|
| Handover, in `syncset scenario slow-leader-disk`; `slow-leader-network` | 1.4, 1.5, 1.5 s; 1.7, 1.6, 1.7 s | 3 s |
| Longest wait when a node then goes silent | 111, 137, 121 ms; 124, 131, 127 ms | 300 ms |
| Elections in `cut-off-gateways` | 0, 0, 0 | 0 |
| A silent rack of 1,000 simulated nodes, while 1,000 gateways start; without them (`BenchmarkGatewayStorm`) | 270, 267, 255 ms; 275, 230, 203 ms | 100 ms more |
| A silent node of ten on four cores, while 1,400; 19,000 TLS clients connect. Without them it takes about 135 ms | 203, **261**, 182 ms; **295, 300, 245** ms | 100 ms more |

## Gateways

These runs are from before `4e7be89`: `787f52e`, or `48c2397` for the last three waits. The cluster has 30 nodes in 10 racks, 3,000 shards and no TLS. The waits count all clients, and none saw an error.

| Longest wait, ms | Runs | Target |
|---|---|---|
| Default Go client, silent rack, with 1; 64 workers (`BenchmarkSilentRack` in `tests/clients`) | 153, 151, 160; 147, 162, 156 | 250 |
| Default JavaScript client, likewise | 172, 175, 173; 159, 174, 147 | 250 |
| `syncset scenario rack-silent --gateways 3 --nodes 30 --rate 12000 --connections 3000 --warm-up 2s --baseline 1s --duration 1s` | 151, 157, 166 | 200 |
| `leader-silent`, likewise | 162, 162, 190 | 400 |
| `rack-crash`, likewise | 80, 69, 90. Two of six runs of the earlier commit **missed**, with 128 and 179 | 100 |
| `node-silent`, likewise | 140, 139, 136 | 200 |
| `leader-crash`, while removals are pending | 198, 174, 193 | 400 |

| One gateway, 6 nodes, `syncset bench --workload peak --duration 2s` | 2,000 requests/s | 20,000 requests/s |
|---|---|---|
| The gateway's CPU per request, µs | 169, 167, 153 | 66, 64, 44 |
| p50 through the gateway, ms | 1.52, 1.56, 1.34 | 3.17, 3.44, 2.59 |
| p50 to any node; straight to the primary | 1.50, 1.49, 1.27; 1.30, 1.28, 1.09 | 2.30, 2.66, 2.13; 2.01, 2.14, 1.78 |

## Overload

Six nodes hold 24 shards on tmpfs, and several runs go side by side on their own cores. Unless a row names its commit, it is from before `4e7be89`: `da2df1a` for `overload`, and `caf6a5c` for the others. `backlog` ran alone, on the disk.
No healthy node was evicted.

| `syncset scenario` | Figure | Runs |
|---|---|---|
| `overload --cpus 0-5 --duration 10s --warm-up 2s`: 12,000 connections offer twice the capacity | Capacity, requests/s | 89,363, 88,392, 84,421, 83,290 |
| | Share of it served; none was refused | 1.02, 1.02, 1.13, 1.09; only 0.82 to 0.89 on two cores of a small VM |
| | p99 from sending, ms | 283, 281, 272, 295 |
| `burst --cpus 0-1 --warm-up 40s --baseline 20s`: 5 s of requests at once, at 80% of capacity | Seconds to drain; the target is 30 | 12, 15, 15, 12, 13, 13. An earlier series with a shorter capacity probe had one of 54 |
| `cluster-pause --cpus 0-3`: a 7 s pause, and 15,000 TLS clients reconnect; at `8daa4ef` on a busy machine | Seconds to drain | 30, 41, 24. With `--cpus 0-1` it **did not drain** in 90, and neither does `4e7be89`: see [the journal](review-of-access-and-log-fixes.md#cluster-pause) |
| `hot-shard --cpus 0-3 --duration 10s --warm-up 2s`: one shard gets twice its capacity | Other shards: refused; p99, ms | 0; 307 |
| `backlog`: 100 depots upload 5 million scans beside 3,000 requests/s, through a crash and a rebuild | Scans/s | 33,306, 31,448 |
| | Live write p99 before; during, ms | 2.86, 2.78; 7.68, 13.06 |
| | Ratio; the target of 2 is **missed** | 2.68, 4.69 (on a contended host) |

## Background work

`syncset scenario background-work` puts one shard of 2 GiB per copy on four nodes, beside 8,400 requests/s. The idle p99 of writes is 3 to 5 ms, and the target is 1.5 times that.
[The journal](background-work.md) has the commands, the figures of `4e7be89` and the profiles.

| p99 as a multiple of idle | tmpfs, 4 cores (`7962ee9`) | tmpfs, 8 cores (`7962ee9`) | One disk for all nodes, 6 cores (`bae8e0e`) | Seconds; on `4e7be89` |
|---|---|---|---|---|
| Rewrite | 1.20, 1.44, 1.24 | 1.04, 1.05, 1.04 | **2.59**, **1.67**, 1.33 | 24 to 26; 40 to 51 |
| Snapshot | 1.05, 1.07, 1.03 | 0.94, 1.01, 0.93 | 1.13, 1.14, 0.88 | 17; 16 |
| Restore | **1.55**, 1.31, 1.47 | 1.02, 1.02, 0.98 | **2.66**, **2.93**, **2.61** | 17; 16 |
| Rebuild | 1.43, 1.24, **1.56** | 1.05, 1.20, 1.33 | 1.12, 1.49, 0.93 | 27; 29 |

The one disk takes the work of three nodes. With a third of `max_restore_bytes_per_sec`, a restore there gave 1.28, 1.37 and 1.13.

## Depot uploads

Three nodes with 450 shards ran on one 32-core virtual machine and tmpfs, at `002c435`, alternately with the releases. The third runs had a contended host. [The journal](depot-uploads.md) has the commands and profiles.

| Thousands of scans/s from 192 clients | 2 cores per node | 4 | 8 | The faster release on 8; the target is twice that |
|---|---|---|---|---|
| `syncset scenario uploads-alone`: bulks of 500 | 354, 393, 271 | 565, 571, 296 | **717, 785, 564** | 418, 443, 329 |
| `mixed-uploads`: one request in ten is a `_bulk` | 182, 194, 168 | 318, 351, 288 | 443, 422, 363 | 188, 198, 155 |

In `uploads`, 32 depots upload beside 8,400 requests/s. They may add 20 ms to the p99. Misses are bold.

| Nodes | Thousands of scans/s | On `c95852f` | p99 of single writes before; during, ms |
|---|---|---|---|
| 8 cores each, 450 shards | 409, 396, 345 | 130, 88, 13 | 2.2, 2.8, 3.2; 19.3, 20.2, 21.0 |
| 8 cores each, 3 shards | 572, 557, 183 | 224, 199, 155 | 2.6, 2.1, 3.9; 20.7, 21.5, **35.1** |
| 6 cores together, 450 shards | 175, 181, 80 | | 1.9, 2.3, 11.0; **22.8**, **25.9**, 29.8 |
| 6 cores together, 3 shards | 293, 323, 207 | | 2.4, 1.9, 2.2; **24.7**, **24.1**, **28.9** |

On 6 cores of a host with 14 to 20% of steal time, `5654c63` had a p99 of 42 to 89 ms before the uploads. They raised it 1.75 to **2.15** times, and more than twofold in three of six runs.

Four separate 8-core virtual machines behind a tunnel took 350,000 scans/s in bulks of 100 for five minutes, with 450 copies per node, TLS and gateways. Their p99 was 4.6 s, and one of them was [slow](../docs/failure-detection.md) throughout.
Six had a median of 25 ms over 40 s, and three fell far behind. Each figure is one run of `49b2bb3`.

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

## Standby site

Two sites of three 4-core machines, 80 ms apart, with TLS, 60 shards and 7,000 writes/s: 2,333 writes/s and 60 copies per node. One replicator, that of `da1e793`, ran at the standby site.
Lag and loss come from 100 more writes/s that were read back. The machines were noisy: [the journal](standby-replicator.md) has the method and its limits.

| | Target | Three runs |
|---|---|---|
| From the acknowledgement until the standby serves a write, p99 | 1 s | 0.32, 0.31, 0.31 s |
| The source's added CPU time, which is below the noise | 15% | -9%, -8%, 7% |
| Catching up in key order, under that load | 14,000/s | 83,000, 108,000, 117,000 documents/s |
| From `promote-standby` to the first write, after two power losses and a partition | 5 s | 95, 86, 85 ms |
| The oldest missing write, before the last acknowledgement | 1 s | 0.16, 0.11, 0.14 s |
| Documents that differ after `--recover-tail` | 0 | 0, 0, 0 |
| A first copy by one process, with both clusters on one shared machine | 100,000/s | 220,000, 221,000, 293,000 documents/s |

## Backup and restore

`go test ./tests/backup -run TestLargeShard -v -timeout 0 -shard-size 10000000000` needs `SYNCSET_TEST_SEAWEEDFS` and 50 GB under `$TMPDIR`. It puts one shard of 10 GB on three nodes. They and SeaweedFS ran on one
overloaded 32-core machine, with all files in memory and the default limit of 134 MB/s. With faults, one request in 20 fails, the server is down for two minutes, and the primary is killed halfway. These two runs were recorded in `7a10487`:

| | Without faults, per node | With faults | Bytes sent twice |
|---|---|---|---|
| Snapshot | 101 and 113 MB/s | 228 and 212 s | 5.4 and 5.3%; **25%** for a shard of 2 GB |
| Restore of three copies | 115 and 124 MB/s | 232 and 210 s | 0.8 and 1.5% |

At the lower rates, 40 TB on 150 nodes would take 44 minutes and 1.4 million requests to back up, and 1.9 hours and 4.1 million requests to restore.

`scripts/benchmark-backup` measures the effect on clients. These figures are those of `4e7be89`: three nodes on one noisy 8-core virtual machine, 0.8 GB of 4 kB documents, and 6,000 other requests/s. One run each.

| Repository | Snapshot, per node | Restore, per node | p99 idle | During the snapshot | During the restore | Increment after 5% new data |
|---|---|---|---|---|---|---|
| `fs`, in memory | 130 MB/s | 130 MB/s | 5.7 ms | **127 ms** | 8.3 ms | **26%** |
| S3, SeaweedFS on the same cores | **74** to 106 MB/s | 114 MB/s | 9.8 ms | **47 ms** | **46 ms** | 11% |

The targets are 100 MB/s, a p99 within 2x, and an increment of 15%. In 13 earlier runs the increment was 4 to 13%. [The journal](backup.md#speed) has the other runs.

`go test ./tests/backup -run TestRestoreAtSize -v -timeout 1h`, with the flags below, restores nearly empty shards with three copies into a new cluster, on one busy machine with 32 cores and one disk. The runs were recorded in `15edbed`.

| Flags | Restore |
|---|---|
| `-shard-count 3000 -index-count 1 -user-count 2` | 12 to 16 s, in six runs |
| `-shard-count 20000 -index-count 10000 -user-count 100000 -node-count 6` | 99 s, in one run |
