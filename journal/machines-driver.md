# A driver for separate machines

The scripts of the earlier runs on 20 to 250 machines were never committed, and were lost with some of the results. A run on 150 machines costs about 13 core-hours a minute, so it must need no decision
between its start and its read-back. [`benchmarks/machines`](../benchmarks/machines/README.md) is that driver.

## Decisions

| Problem | Chosen | Not chosen |
|---|---|---|
| The fill's duration is unknown | The machines exchange start times through a one-shard index of the cluster under test. Every step has a timeout | Fixed times, which must allow for the slowest fill |
| A partition took 1 to 2.8 s to spread, and once missed the leader | Each machine drops its own packets at an agreed instant, and a controller does so if its log says that it leads. Isolations began 11 to 58 ms after that instant | Pausing the leader, whose kernel would still acknowledge. `tc`, whose drop action these kernels lack |
| `syncset bench` counts an expired document as lost | Each step has its own key space. The retention is extended once the fill's first 25 s have reached it, so every document either may have expired or must exist | A time per write, with a boundary that moves during the read-back. The whole fill would then also expire within a minute or two |
| The backup has about 170 GB, and a machine 24 GB of free disk | The tests' S3 bucket, divided by shard among several machines, behind a proxy on each node's machine. The proxy took 0.08 cores at 16 MB/s | One machine, which could take a seventh of it. A store on the node's own machine, which would omit the network |
| A controller has no profiler | The build tag `cpuprofile` | An HTTP port or a signal in releases |

So the backup runs at 16 MB/s per node, an eighth of the default limit, and is not restored. The consumer follows 256 shards and only counts their changes. Partitions close throughout,
about every 20 s on each shard, but expire only in the 40 s or so around the start of the outage. `--rebuild-delay` is 30 s instead of 60.

## Rehearsals

Six 4-core nodes in six racks with 60 copies each, three 1-core controllers, TLS, and one 8-core generator at 14,000 writes/s, which is the load per node of 150 machines. The VMs are behind a tunnel, and differ in speed.
A second generator had one core, and the calibration dropped it. Faults lasted 5 s, and slowdowns 10 s.

Each column is one run, on other VMs. Neither had a lost, stale or wrong document or a failed request, `verify` found no difference, the snapshot succeeded, and the consumer caught up.

| | `09264ee` | `ef97dd9` |
|---|---|---|
| Steady p50, p99 of the median second, ms | 10.9, 21.1 | 10.8, 23.8 |
| Worst second's p99 (longest wait), ms: rack cut off | 116 (164), 129 (170) | 121 (159), 129 (165) |
| Power loss | 118 (170), 139 (183) | 117 (150), 139 (210) |
| Cut off with the leader | 249 (298), 125 (163) | 145 (207), 226 (279) |
| 80 ms late; 100 disk operations/s | 119 (167); 229 (274) | 309 (395); 133 (189) |
| Outage, with the backup and the rebuild | 115 (159) | 142 (179) |
| GB per node: written; stored; mean of the outage | 3.3; 2.4; 2.2 | 4.8; 3.5; 3.15 |
| Seconds: calibration; fill; warm-up and load | 23; 51; 278 | 20; 54; 273 |
| Backup; rebuild after its delay | 57; 7 | 47, at 30 MB/s per node; 13 |
| Read-back beside `verify` | 21, for 4.6 million documents | 18, for 5.3 million |

So even six nodes miss the 100 ms that 150 should have for a rack's loss. The verdict came 60 to 80 ms after a cut, and the promotions 10 ms later.
In the second run the median second's p99 ranged from 17 to 74 ms between phases, and a machine without a slowdown was twice declared slow. That was not investigated.
The p99 from a slowdown's third second on was 56 and 61 ms there.

On one machine with 8 cores, the driver also ran 20 and 150 nodes with 3,000 shards and no faults, and four nodes of `4e7be89`, whose feed lacks `start=now`. The 150 overloaded those cores, and their backup did not end in its 35 s.

## Lessons

- We expected random base64 text not to shrink. The engine stores 72% of it.
- In the first run, a late step of the fault injector delayed all later ones. The second power loss, the slow disk and the outage came 8 s late, and the first two lasted only 1 and 2 s. In the second, every step began within 0.1 s.
- The fill saturates the disks, and nodes are declared slow during it. In the first run the last one returned 3 s into the steady phase.
- For 10 s after the first run's first restart, single seconds had a p99 of up to 115 ms. Most coincide with TCP retransmissions of the restarted machine, which had idle cores and fast syncs.
  That points to its network, and is no proof. The report's timeline now names such machines.
- In the first run, the machine that was 80 ms late was declared down and readmitted 28 ms later, 0.7 s before it was declared slow. In the second it was only declared slow.
