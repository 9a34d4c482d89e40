# Gray failures

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

`syncset scenario NAME --rate 1500 --connections 1500 --duration 15s --warm-up 2s` degrades one of 9 nodes, with 90 shards and the load and checks of the other
[failure scenarios](failure-scenarios.md). The faulty node holds 10 primaries and 20 replicas, and shards of each kind are timed separately.

| Scenario | Fault |
|---|---|
| `slow-disk`, `hung-disk` | The node's own loop device takes 10 writes, or 2 bytes, per second. Needs root and the blkio controller of cgroup v1 |
| `bad-link` | Two nodes cannot reach each other. They relay through a third, so neither loses a role |
| `isolated-primary` | The node reaches only the controllers. Its own clients time out and move to another node. After its 10 primaries are replaced, about 9 more move between healthy nodes |
| `flapping-node` | The node is paused for every other second. It is evicted once, and stays out until the pauses end |

A disk is slow when every sync for a second takes 50 ms while the process is not short of CPU time. The node then probes it, and returns
3 s after the last slow probe.

A node that was unreachable stays out for at least 2 s. If it fails again within a minute, it must first send heartbeats for 2 s, doubled for each further eviction
up to 10 s. It returns at once if it restarts, or if a shard lacks `min_in_sync_copies` without it.

## Results

Three runs each on a 32-core AMD EPYC VM, with several scenarios at the same time. The disk scenarios are of commit `81f99a0`, on 6 cores each and one disk; the host withheld 17 to 18% of
the CPU time during their first run. The others are of `41a4dbf`, on tmpfs. The p99 ratio compares the time from 2 s after the fault until its end with the time before it; the target is 2.
No run lost a write or returned a stale answer, no client of a healthy node got an error, and no healthy node ended with fewer copies.

| | `slow-disk` | `hung-disk` | `bad-link` | `isolated-primary` | `flapping-node` |
|---|---|---|---|---|---|
| First removal, ms | 1491, 1543, 1385 | 705, 644, 644 | none | 606, 603, 607 | 589, 573, 575 |
| First promotion, ms | 1601, 1592, 1406 | 726, 686, 688 | none | 673, 778, 774 | 620, 605, 595 |
| Longest wait, ms | 731, 686, 439 | 628, 647, 658 | 244, 259, 243 | 677, 779, 782 | 614, 593, 601 |
| Longest wait after 2 s, ms | 35, 7, 8 | 30, 7, 8 | 4, 6, 7 | 3, 4, 5 | 2, 5, 4 |
| p99 before, under a primary, ms | 14.1, 4.7, 4.0 | 14.3, 4.3, 4.1 | 2.1, 1.9, 2.6 | 2.0, 2.0, 2.4 | 1.5, 1.4, 1.7 |
| p99 ratio, under a primary | 1.0, 0.7, 0.7 | 1.3, 0.8, 0.7 | 1.0, 1.4, 1.0 | 0.9, 1.1, 1.0 | 0.9, 1.1, 0.9 |
| p99 ratio, under a replica | 1.1, 0.7, 0.7 | 1.1, 0.7, 0.7 | 1.0, 1.4, 1.1 | 0.9, 1.2, 1.0 | 0.9, 1.2, 1.0 |
| Copies left on the node | 0, 0, 0 | 0, 0, 0 | 30, 30, 30 | 0, 0, 0 | 0, 0, 0 |
| Green after the fault ends, ms | 2941, 2927, 3243 | 309, 100, 154 | always | 81, 135, 138 | 2163, 2152, 2125 |

On disk and under steal time, `flapping-node` has once [**missed** the ratio](../flapping-nodes.md), at 2.2.

The plots are from separate runs of `835b207`, on tmpfs and beside other jobs.

![Timeline of slow-disk](images/slow-disk.svg)
![Timeline of flapping-node](images/flapping-node.svg)
