# Efficiency

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

## Against OpenSearch and MongoDB

`go run -C benchmarks/peers .` at commit 14d872b, with the method of that command: three copies, each
fsynced before the reply, and the CPU time of all server processes. The machine is a virtual one with 32 AMD EPYC cores and 125 GB, on a host with other
tenants. Servers share 12 cores. The peers are OpenSearch 3.5.0 and MongoDB 8.3.7. Each cell lists three alternating rounds of 7 s.

| Per server CPU-second | syncset | OpenSearch | MongoDB | Against the best peer | Target |
|---|---|---|---|---|---|
| Single writes | 11,519, 13,147, 12,333 | 1,393, 1,510, 1,368 | 1,195, 1,077, 976 | 8.2x, 8.7x, 9.0x | 5x, met |
| Bulk writes, 500 per request | 53,158, 44,323, 50,332 | 12,913, 10,742, 10,701 | 6,476, 6,052, 5,556 | 4.1x, 4.1x, 4.7x | 3x, met |
| Gets | 22,185, 24,267, 25,545 | 4,744, 4,943, 4,858 | 7,235, 6,748, 7,072 | 3.0x, 3.5x, 3.6x | 3x, met without margin |
| Histories of 10 scans | 15,156, 15,449, 14,216 | 1,600, 1,488, 1,703 | 4,569, 4,571, 4,183 | 3.3x, 3.3x, 3.3x | 5x, **missed** |
| Write p99 at 7,243/s, ms | 3.4, 2.6, 3.7 | 13.0, 13.6, 21.5 | 11.8, 80.4, 103.4 | 3.4x, 5.1x, 5.7x | 3x lower, met |

| Per second (connections) | syncset | OpenSearch | MongoDB |
|---|---|---|---|
| Single writes | 93,188, 106,885, 100,341 (512) | 13,224, 14,137, 12,944 (512) | 11,701, 10,665, 9,631 (512) |
| Bulk writes | 326,336, 335,160, 334,981 (16) | 135,702, 113,233, 113,379 (16) | 70,816, 67,039, 61,623 (16) |
| Gets | 56,268, 60,130, 60,995 (128) | 49,959, 51,611, 50,752 (128) | 47,053, 42,930, 46,330 (16) |
| Histories | 85,465, 114,177, 104,632 (512) | 18,797, 17,478, 20,050 (512) | 41,088, 42,264, 36,838 (128) |

Only syncset's reads are linearizable. Its efficiency comes from batching, so it needs concurrency. The runs are short and the data fits in memory.
[The journal](../row-cache.md) analyses the miss.

## With 100 million documents per node

The sustained comparison at commit 835b207, run once. Servers share 10 cores and one disk, and other work
loaded 18 of the machine's 32 cores throughout. A syncset node has 3 GiB with its page cache, and a peer's node 7 GiB.

| Thirty minutes of saturating writes | syncset | OpenSearch | MongoDB | Target |
|---|---|---|---|---|
| Documents per node, millions | 104.5 | 90.6 | 23.0 | |
| Bulk writes/s, first and last five minutes | 137,991, 136,278 | 74,147, 50,338 | 17,728, 5,266 | 70%, met |
| Single writes/s, the same | 56,637, 53,123 | 7,389, 363 | 4,435, 4,003 | 70%, met |
| Open-loop writes meanwhile: p99 and longest wait, ms | 23, 126 | 10,945, 19,365 | 13,238, 21,925 | 100 ms, **missed** |
| Seconds in which one waited over 100 ms | 1 | 1,586 | 1,794 | |
| Peak resident memory, MiB | 977 | 7,179 | 4,694 | 1 GiB, met |
| Disk bytes per 300-byte document, log included | 163 | 186 | 329 | |
| Bytes written to disk per byte of writes | 3.0 | 4.2 | 15.9 | |
| Restart of all processes after `kill -9` | 2.0 to 3.0 s, in a [separate run](../sustained-load.md#restart) after a fix; 27.8 s in this one | | | 5 s, met |

| Then, per server CPU-second | syncset | OpenSearch | MongoDB | Against the best peer | Target |
|---|---|---|---|---|---|
| Single writes | 5,254, 8,230, 7,344 | 1,078, 1,406, 1,494 | 558, 497, 540 | 4.8x, 5.8x, 4.9x | 5x, **missed** |
| Bulk writes | 18,412, 19,989, 19,253 | 7,175, 8,540, 8,859 | 1,099, 1,294, 1,368 | 2.5x, 2.3x, 2.1x | 3x, **missed** |
| Gets | 19,348, 11,204, 10,288 | 4,492, 5,989, 4,996 | 4,406, 4,909, 4,773 | 4.3x, 1.8x, 2.0x | 3x, **missed** |
| Histories | 7,643, 7,146, 7,404 | 1,340, 1,525, 1,634 | 2,407, 2,368, 2,387 | 3.1x, 3.0x, 3.1x | 5x, **missed** |
| Write p99 at 4,736/s, ms | 6.9, 6.3, 5.6 | 57.1, 12.6, 10.7 | 293, 283, 1,966 | 8.2x, 1.9x, 1.8x | 3x lower, **missed** |

No system gave a wrong answer or an error. Each one's final count equalled the acknowledged documents (117,084,629 for syncset), and 2 million of syncset's and
500,000 of each peer's were read back. The peers held fewer documents, which favours them. Compactions outlast the 20 s that a write row counts, so syncset's
and OpenSearch's bulk figures are too high, and syncset's later gets too low. [The journal](../sustained-load.md) analyses the misses.

## Beyond the memory budget

Key filters in memory tell a create that its key is new. The default `--memory-budget` gives them full precision up to about 80 million keys in a node's primaries
that receive writes. Above that, the cost rises gradually. `BenchmarkParcelWorkload` of `internal/engine` at commit b8feabd, with
`-engine.primary -engine.writes 200000000 -engine.memory-mib 563`; one run on a loaded machine, with all data in the page cache:

| Millions of writes | 20 | 60 | 100 | 140 | 180 | 200 |
|---|---|---|---|---|---|---|
| Lookup of a new key, microseconds | 1.6 | 2.9 | 4.9 | 5.3 | 7.3 | 14.4 |

Without a filter, as after a restart or while one is rebuilt, that lookup takes 40 to 70 microseconds. An uncached get takes 40 to 90, also with a thirteenth of the
memory, which imitates a node of 800 GB. A whole node under saturating bulk writes slows down more: at 2.5 times the filters' capacity, a write cost five times
its initial CPU. [The journal](../key-filters.md) has those runs.

## Other workloads

`syncset bench --nodes 3 --controllers 3 --shards 3 --warm-up 1500ms --duration 3s` with the flags below, at commit 81531e0, on the same kind of machine. The
cluster and the generator share 8 cores, and 256 connections saturate them unless stated. Three runs each.

| Flags | Operations per server CPU-second | p99, ms |
|---|---|---|
| `--workload main` | 10,919, 13,345, 12,866 | 14, 11, 15 |
| `--document-size 2048` | 7,436, 8,530, 8,802 | 22, 20, 18 |
| `--workload large-documents --connections 32` (500 KB) | 63, 134, 152 | 340, 185, 138 |
| `--workload hot-key` | 10,852, 14,912, 13,187 | 18, 11, 22 |
| `--workload update` | 9,679, 9,437, 8,639 | 14, 13, 24 |
| `--workload deletes` | 10,580, 10,830, 10,018 | 15, 18, 24 |
| `--workload mget` (documents) | 206,957, 188,050, 199,443 | 15, 15, 15 |
| `--workload long-histories` (1,000 scans) | 455, 549, 592 | 410, 295, 268 |
| `--rate 15000` | 4,866, 5,084, 4,978 | 12, 14, 6 |
| `--rate 15000 --connections 19900 --duration 5s` | 4,416, 4,655, 4,669 | 82, 115, 81 |
| `--connections 19900 --duration 5s` | 11,700, 16,707, 16,984 | 848, 502, 481 |

## Cluster size and load

CPU microseconds per single write, over all processes, with their idle cost. `syncset bench --workload writes --controllers 3 --nodes N --rate R --duration 3s`
at commit 4a4d3eb, with the whole cluster and the generator on the 32 cores. Three runs; the host starved the machine during the second.

| Nodes | 200 writes/s per node | 2,300 writes/s per node | Saturated (80 connections per node) |
|---|---|---|---|
| 3 | 1,517, 1,724, 1,577 | 388, 374, 379 | See the first table |
| 30 | 1,724, 1,309, 1,698 | Not run | 168, 500, 174 |
| 150 | 945, 3,195, 834 (overloaded) | Does not fit | 591, 739, 474 |

The cost depends on how many writes share an fsync and a packet, and hardly on the node count at equal load per node. With 150 nodes the machine itself
is saturated, at 36,000 to 52,000 writes/s, so those figures do not predict separate machines.

## Security

`syncset bench --nodes 3 --controllers 3 --duration 4s` at commit bb91828 on all 32 cores, alternating, gave 7,200, 7,188 and 6,771 operations per server CPU-second, and with
`--secure` 6,367, 6,792 and 7,369: medians 6% apart. Confined to 8 cores as above, the figures with `--secure` were 7,856, 13,375 and 10,634: a median 17% below `main`'s.

[The journal](../read-cost.md) has the profiles, each change's gain, the cost of read confirmation, and the reasons for the misses.
