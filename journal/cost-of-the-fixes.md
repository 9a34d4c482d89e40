# What the fixes cost

`syncset scenario rack-crash --nodes 20 --racks 10 --shards 3000 --rate 18300 --connections 3000 --baseline 15s --duration 10s`, on one otherwise idle machine with 32 cores
and one disk. `99148f8` and `41d822d` ran alternately, three times each. The rack held 900 copies and 300 primaries. No run lost a write or gave a wrong answer.

| Figure | `99148f8` | `41d822d` |
|---|---|---|
| p50 of the whole run, ms | 3.52, 3.09, 3.04 | 5.28, 4.83, 4.99 |
| p99 of unaffected shards before the crash, ms | 11.6, 9.0, 9.7 | 13.7, 10.9, 10.4 |
| Longest wait in the failover, ms | 72, 74, 75 | 83, 70, 80 |
| Longest wait at the rack's return, ms | 236, 73, 86 | 180, 113, 155 |
| Operations per server CPU-second | 1,473, 1,424, 1,434 | 1,473, 1,448, 1,441 |

The median is 1.6 times as high. The cause is very probably [the second sync of each log batch](bugs/last-log-batch.md), which alone raised it by a similar factor on a busy machine; no other fix was timed by itself.
The first run of `99148f8` lost 1.8% of its CPU time to other tenants, which may explain its 236 ms. The wait at the return is otherwise longer than before, and has not been profiled.

`leader-crash` and `resync-behind` ran likewise, with `--nodes 30 --rate 10000 --connections 2000 --duration 5s`, and lost nothing. Other tenants took CPU time in five of the six runs.

| p50, ms | `99148f8` | `abed614` |
|---|---|---|
| `leader-crash` | 2.85, 2.99, 3.07 | 6.46, 7.14, 4.90 |
| `resync-behind` | 3.86, 4.42, 2.98 | 5.86, 6.72, 5.34 |

The first command ran again with the later fixes, among them connection probes, stored results and the log's filler. They add nothing measurable to the median. Other tenants took 6.9% and 2.1% of the CPU time in the first pair.

| Figure | `99148f8` | `8f8a869` |
|---|---|---|
| p50 of the whole run, ms | 4.32, 2.88, 3.01 | 5.76, 4.90, 4.90 |
| p99 of unaffected shards before the crash, ms | 21.5, 9.8, 8.9 | 16.8, 11.1, 11.6 |
| Longest wait in the failover, ms | 82, 66, 79 | 95, 71, 85 |
| Longest wait at the rack's return, ms | 213, 79, 82 | 181, 117, 152 |
| Operations per server CPU-second | 1,532, 1,512, 1,416 | 1,510, 1,453, 1,445 |

The three failures ran once more with `--nodes 30 --racks 10 --shards 3000 --rate 10000 --connections 2000 --duration 5s`, and lost nothing. Here the median is 1.9 times as high.

| p50, ms | `99148f8` | `7d87361` |
|---|---|---|
| `rack-crash` | 2.85, 2.90, 2.56 | 5.31, 5.41, 5.02 |
| `leader-crash` | 2.67, 3.02, 2.48 | 5.02, 5.34, 4.93 |
| `resync-behind` | 2.94, 2.53, 2.72 | 5.34, 5.22, 5.22 |

The same command ran with the fixes up to `5f914ca`, and lost nothing. The medians are 1.8 to 1.9 times as high, so those fixes add nothing measurable. The first run of `99148f8` lost 10% of its CPU time to other tenants.

| p50 and p99 of the whole run, ms | `99148f8` | `5f914ca` |
|---|---|---|
| `rack-crash` | 4.26, 3.07, 2.72 and 79.4, 12.4, 12.0 | 5.73, 5.02, 5.54 and 18.7, 12.5, 14.2 |
| `leader-crash` | 3.38, 2.77, 2.64 and 11.1, 8.0, 6.6 | 5.95, 5.02, 4.74 and 13.7, 9.9, 9.2 |
| `resync-behind` | 3.30, 2.83, 2.70 and 10.4, 7.8, 6.5 | 5.92, 5.38, 4.58 and 12.4, 10.8, 9.3 |

## With commit records

[The second round of a write](bugs/crash-after-commit-suppresses-alarm.md) doubles the median again, to 3.4 to 3.9 times that of `99148f8`. `e5c1eac` has every fix. Both commands ran as above, and no run lost a write or gave a wrong answer.

| 20 nodes, `rack-crash` | `99148f8` | `e5c1eac` |
|---|---|---|
| p50 of the whole run, ms | 3.15, 3.36, 3.06 | 10.11, 11.20, 10.82 |
| p99 of unaffected shards before the crash, ms | 10.5, 9.7, 9.4 | 19.3, 19.3, 18.6 |
| Longest wait in the failover, ms | 80, 90, 74 | 88, 107, 89 |
| Longest wait at the rack's return, ms | 182, 71, 87 | 169, 194, 224 |
| Operations per server CPU-second | 1,448, 1,464, 1,429 | 1,429, 1,418, 1,404 |

| 30 nodes: p50 and longest wait in the failover, ms | `99148f8` | `e5c1eac` |
|---|---|---|
| `rack-crash` | 2.50, 2.90, 2.64 and 58, 75, 59 | 9.41, 9.86, 9.60 and 97, 104, 69 |
| `leader-crash` | 2.50, 2.69, 2.48 and 169, 182, 158 | 9.66, 9.98, 9.60 and 177, 194, 180 |
| `resync-behind` | 2.59, 2.75, 2.72 and 204, 168, 166 | 10.43, 11.33, 10.05 and 202, 318, 250 |

The 350,000 writes/s of the full-scale run have not been measured with these fixes.

Not measured on an idle machine: saturated throughput, and gateways, whose log entries are 10 bytes longer.
