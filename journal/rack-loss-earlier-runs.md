# Earlier runs of the rack, maintenance and gray-failure scenarios

These figures were published until later runs replaced them. They are of commit `473fb24`, in a VM with up to 20% steal time, or of earlier commits beside builds and tests (those with a load average).
None lost a write or returned a stale answer. [rack-crash.md](rack-crash.md), [flapping-nodes.md](flapping-nodes.md) and [failure-scenarios.md](failure-scenarios.md) analyse the misses.

## Rack loss

| Figure | Target | Crash, tmpfs | Crash, disk | Silent, tmpfs | Silent, disk |
|---|---|---|---|---|---|
| Longest wait, ms | 300 for a crash, 1,000 if silent | 313, 834, 244, 193, 204 | 564, 540, 322 | 766, 777, 692 | 993, 1086, 714 |
| Last removal or promotion proposed after, ms |  | 240, 390, 215, 184, 174 | 300, 273, 207 | 617, 707, 622 | 637, 701, 582 |
| Raft entries | 20 | 5, 7, 6, 6, 6 | 3, 3, 4 | 3, 3, 3 | 2, 2, 2 |
| Healthy nodes declared down | 0 | 0, 0, 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Client errors | 0 | 0, 0, 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| p99 of unaffected shards before, ms |  | 81.9, 104, 68.6, 15.0, 21.9 | 598, 684, 48.9 | 95.7, 113, 49.7 | 901, 696, 51.7 |
| p99 of unaffected shards, ratio | 2 | 1.7, 3.9, 1.1, 1.3, 1.8 | 0.6, 0.6, 1.2 | 1.2, 1.1, 1.0 | 0.2, 0.4, 0.9 |
| Median latency of the run, ms |  | 27, 67, 20, 5, 5 | 152, 177, 19 | 31, 29, 10 | 196, 257, 20 |
| CPU steal time, % |  | -, 20, 15, 1, 0 | -, -, 2 | -, 15, 7 | -, -, 2 |

## Rack return

| Figure | Target | Crash, tmpfs | Crash, disk | Silent, tmpfs | Silent, disk |
|---|---|---|---|---|---|
| Green after, ms | 5,000 | 840, 1697, 1156, 445, 590 | 1518, 1748, 860 | 982, 931, 668 | 1657, 2170, 801 |
| Primaries balanced after, ms |  | 2000, 2571, 2195, 1572, 1525 | 2878, 2492, 1984 | 2223, 2035, 1792 | 3364, 3043, 2039 |
| Full copies sent | 0 | 0, 0, 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Longest wait, ms |  | 277, 733, 263, 110, 177 | 636, 792, 144 | 270, 227, 186 | 1235, 923, 167 |
| Client errors | 0 | 0, 0, 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |


## Leader loss while removals are pending

| Figure | Target | `leader-crash` | `leader-partition` |
|---|---|---|---|
| Longest wait, ms | 2,000 | 1136 | 900 |
| Leader fails after, ms |  | 118 | 92 |
| New leader after, ms |  | 529 | 346 |
| First removal appended after, ms |  | 679 | 481 |
| First such write acknowledged after, ms | Later | 715 | 496 |
| Healthy nodes declared down | 0 | 0 | 0 |
| Client errors | 0 | 0 | 0 |
| Median latency of the run, ms |  | 6 | 5 |
| CPU steal time, % |  | 0 | 0 |

## Resynchronization after a promotion

| Figure | Target | `resync-behind` | `resync-ahead` |
|---|---|---|---|
| Promoted replica behind the old primary, operations | 10,000 | 10024 | 10049 |
| Other survivor ahead of it, operations |  | -3043 | 3024 |
| Survivors match after, ms | 1,000 | 102 | 39 |
| Longest wait of a single write to the shard, ms | 1,000 | 132 | 113 |
| Single writes refused | 0 | 0 | 0 |
| Last interrupted bulk acknowledged after, ms |  | 152 | 142 |
| Bulk errors | 0 | 0 | 0 |
| Client errors on all shards | 0 | 0 | 0 |
| Median latency of the run, ms |  | 5 | 5 |
| CPU steal time, % |  | 0 | 0 |

![Timeline of resync-ahead](previous-release/images/scenario-resync-ahead.svg)

## Maintenance

| Figure | Target | `add-nodes` | `remove-node` | `replica-count` | `rolling-restart` |
|---|---|---|---|---|---|
| Longest wait, ms | 300 | 97, 277, 84 | 85, 162, 104 | 151, 148, 149 | 173, 280, 62 |
| Longest wait in the 5 s before, ms |  | 62, 148, 43 | 59, 148, 53 | 55, 35, 57 | 39, 46, 18 |
| Longest wait of a stopping node's clients, ms |  | | 21, 49, 29 | | 95, 251, 23 |
| Client errors | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Duration, ms |  | 3104, 3598, 2967 | 605, 705, 644 | 1527, 1730, 1552 | 74958, 76848, 63550 |
| Median latency of the run, ms |  | 11, 26, 8 | 8, 22, 10 | 7, 6, 7 | 9, 10, 3 |
| Load average at the start |  | 170, 182, 158 | 181, 225, 179 | 157, 74, 74 | 108, 112, 45 |

![Timeline of rolling-restart](previous-release/images/scenario-rolling-restart.svg)

## Gray failures

| | `slow-disk` | `hung-disk` | `bad-link` | `isolated-primary` | `flapping-node` |
|---|---|---|---|---|---|
| First removal, ms | 1,434 / 1,431 / 1,440 | 636 / 623 / 628 | none | 617 / 600 / 612 | 568 |
| First promotion, ms | 1,455 / 1,453 / 1,460 | 739 / 674 / 705 | none | 725 / 768 / 765 | 589 |
| Longest wait, ms | 446 / 441 / 439 | 739 / 685 / 731 | 368 / 352 / 320 | 1,260 / 763 / 794 | 586 |
| Longest wait after 2 s, ms | 44 / 40 / 69 | 45 / 30 / 59 | 119 / 39 / 75 | 54 / 29 / 44 | 529 |
| p99 ratio, under a primary | 0.9 / 0.8 / 1.7 | 0.9 / 0.7 / 0.6 | 1.1 / 1.0 / 0.7 | 0.9 / 0.8 / 2.1 | 175 |
| p99 ratio, under a replica | 0.8 / 0.8 / 0.9 | 0.9 / 0.6 / 0.7 | 1.5 / 0.9 / 0.8 | 0.7 / 0.7 / 2.0 | 171 |
| Copies left on the node | 0 / 0 / 0 | 0 / 0 / 0 | 30 / 30 / 30 | 0 / 0 / 0 | 0 |
| Load average at the start | 217 / 187 / 100 | 253 / 150 / 103 | 188 / 123 / 104 | 150 / 142 / 88 | 96 |

## Rack crash by `--max-batch-interval`

Single runs. The waits differ by less than those of repeated runs.

| Figure | tmpfs, 3 ms (default) | tmpfs, 0 | tmpfs, 10 ms | Disk, 3 ms | Disk, 0 | Disk, 10 ms |
|---|---|---|---|---|---|---|
| Longest wait, ms | 193 | 171 | 177 | 322 | 249 | 279 |
| Last entry after, ms | 184 | 155 | 168 | 207 | 156 | 215 |
| Unaffected p99 before, ms | 15.0 | 12.3 | 22.7 | 48.9 | 42.8 | 36.6 |
| Unaffected p99, ratio | 1.3 | 1.6 | 1.0 | 1.2 | 1.0 | 1.1 |
| Median latency of the run, ms | 5 | 4 | 6 | 19 | 17 | 17 |
| CPU steal time, % | 1 | 1 | 1 | 2 | 1 | 1 |
