# A smaller node

## Problem

`node.Node` had 67 methods and five jobs, and its parts reached each other through it. [Polling](polling.md) doubled the median latency to save
half a core, and never engaged behind gateways. Failure detection was spread over three packages, without an overview.

All runs below are from an otherwise idle 32-core virtual machine, and alternate between the variants.

## Polling is deleted

`4e7be89` is its last commit. Five runs each against `dee8795`, which also has other changes of this release:

| | `4e7be89` | `dee8795` | Ratio of medians |
|---|---|---|---|
| 2,800 requests/s on each of six nodes: p50, ms | 5.09, 4.80, 4.70, 4.67, 4.61 | 2.46, 2.27, 2.16, 2.21, 2.34 | **0.48**; the target was 0.6 |
| Its p99, ms | 8.9, 8.0, 7.6, 7.6, 7.5 | 6.0, 5.7, 5.3, 5.3, 5.7 | 0.74 |
| Its operations per CPU-second | 6,023 to 6,932 | 2,099 to 2,212 | 0.32 |
| Three saturated nodes: thousand single writes/s | 83, 108, 114, 115, 114 | 109, 111, 114, 109, 109 | 0.96 |
| The same in a second series of nine runs | 98 to 123 | 98 to 120 | 1.00 |
| Bulk writes | 180, 237, 239, 251, 230 | 220, 238, 240, 231, 251 | 1.00 |
| Gets | 142, 149, 153, 158, 150 | 145, 151, 156, 155, 148 | 1.00 |
| Histories | 88, 91, 93, 96, 93 | 90, 89, 92, 95, 94 | 0.99 |

The price is CPU time: a node takes 1.3 cores at that load instead of 0.4. The second series was run because the first had 4% fewer single writes.

## What still earns its code

**Permits are kept.** Each cell has the Raft entries of its runs, where zero is correct. The scenarios ran side by side on their own cores and tmpfs.

| Scenario | With permits | Without any | With permits only for connections |
|---|---|---|---|
| `overload` on one core | 0, 0, 0 | 0, 0, 0 | |
| `overload` on two cores | 0 in six runs; one more was cut off at 50 s | 0, 0, 0 | 0 in four runs, one of them cut off during its final checks |
| `overload` on three cores beside six busy loops | 0, 0, 0, 0 | | 0, 0, 0, 0 |
| `cluster-pause` on two cores | 0 in seven runs | 86; two runs had not ended after 65 s | 4, 16, 0, 0 |

Wrong guess: the first series suggested that only connections need permits. `overload`, for which [they were built](client-turns.md), no longer evicts without
them, probably because a primary that is short of CPU time now waits longer. But a reconnection storm still evicts without the requests' permits.

**The adaptive `GOMAXPROCS` is kept.** Operations per server CPU-second, three runs each on a noisy host:

| | Adaptive | The runtime's default of 32 |
|---|---|---|
| 2,800 requests/s per node | 2,151, 2,410, 2,141 | 1,886, 1,935, 1,885 |
| Saturated single writes | 12,236, 11,682, 11,993 | 7,163, 7,016, 7,259 |
| Saturated gets | 24,240, 23,770, 20,568 | 9,650, 8,514, 9,817 |
| 20,000 gets/s | 11,132, 11,184, 10,882 | 5,392, 5,608, 6,008 |

Its most intricate part, which keeps a node that only reads on few threads, was measured by itself (medians of four). Without it, gets reach 195,000/s instead of
154,000 and histories 114,000 instead of 93,000, but each takes 25% more CPU time. That is a real trade-off. It stays, since the comparison with other stores is per CPU-second.

**Lazy deadlines are deleted.** They postponed the timers of client connections, and had [never exceeded the noise](read-cost.md). Medians with and without them:
150,000 and 158,000 gets/s, 94,000 and 95,000 histories/s, 116,500 and 115,400 single writes/s.

## The split

The event loop, the storage and the queries share an `environment`: options, background tasks, the published state and the loop's inbox. A posted function receives the
`Plane` as its argument, so the storage needs no reference to the loop. A gateway implements the same `role` interface as the storage, mostly with empty methods.
Nil checks would have been shorter, but a forgotten one panics only on gateways.

`core/detector` has the leader's detector and status tracker as one type, and `linkmonitor` has the former `suspicion` and `relay` as one. Their two silences
could not be merged without changing behaviour: any frame ends a suspicion, but only a reply shows that a path works. Each therefore still schedules its own pings.
For both moves, the simulator's traces of seeds 0 to 59 were identical before and after.

## Commands

`recover-cluster` covers `reset-controllers`, because every node of cluster version 2 saves the state. The only loss is a cluster whose nodes have all lost their disks as well,
where a surviving controller had the users and settings but no document. The disk fault wrapper is now a hidden subcommand. It no longer runs on the main thread, so it sets
the parent-death signal again before its `exec`.

| Fault | Test |
|---|---|
| `status` advises `reset-controllers` after controller disks are lost | `TestStatusAdvisesRecoverClusterAfterMostControllerDisksAreLost`, which fails on `4e7be89` |
| An `init` function inspects the arguments | `TestNoInternalPackageReadsTheArguments` |

## The size: missed

The simplification was to remove 2,000 lines of the server. It removed 1,429. The fixes and features of the same release added 7,878, so the server has grown.
The counts cover `cmd` and `internal`, without tests, test support, generated code, comments, blank lines and the packages `bench`, `chaos`, `scenario` and `devcluster`.

| Step | Lines |
|---|---|
| [Disk version 1 converted once](one-engine.md), and its engine and wire version 3 deleted | -1,175 |
| Named cluster versions | +18 |
| Polling deleted, and the node split | -23 |
| `reset-controllers` deleted, and the wrapper's subcommand added | -79 |
| `suspicion` and `relay` merged | -1 |
| The detector's own package | +81 |
| Lazy deadlines and three unused functions deleted | -71 |
| State checks and quorum rounds shared through `singleflight` | -41 |
| One list of live nodes, one `_cat` table writer, and the status page's copy of the status deleted | -38 |
| One uvarint decoder for the wire format, the engine and the log | -27 |
| One function each for certificate authorities, waits for a state, sends that do not block, and smaller cases | -73 |

Boundaries cost lines: the split took back most of what polling had. Sharing code gains little too, because each caller adds an import. Replacing 15 hand-written
sends that do not block saved 17 lines.

### Profile

| Package | `4e7be89` | `368dae5` | Its largest parts |
|---|---|---|---|
| `core` | 10,749 | 12,812 | `replication` 2,784, `cluster` 2,226, `detector` 1,667, `failover` 1,291 |
| `httpapi` | 7,940 | 9,926 | `documents` 3,433, `snapshots` 1,320, `rest` 1,139, `monitoring` 1,127 |
| `engine` | 6,846 | 6,639 | `storage` 3,016, `table` 1,080 |
| `controller` | 4,367 | 4,513 | `client` 914, `wire` 440 |
| `backup` | 1,408 | 3,013 | `repository` 1,992 |
| `tools` | 2,225 | 2,300 | `transfer` 1,223, `client` 421 |
| `node` | 2,252 | 2,277 | |
| `wal` | 1,858 | 1,999 | |
| `cmd` | 1,831 | 1,849 | |
| `transport` | 1,291 | 1,276 | |
| All others | 3,012 | 3,624 | `auth` 675, `recovery` 563, `metrics` 451 |
| Total | 43,779 | 50,228 | |

No package dominates: the largest single one, `httpapi/documents`, has 7% of the lines.

### Roofline

About 1,500 lines could go without losing a documented or measured function, and 1,429 have gone. This is an estimate from a model's reading of about
four fifths of the source. It left out `replication`, `failover`, `placement`, `detector`, `flowcontrol`, `recovery`, `scrub` and some small packages.

- `deadcode` finds one unreachable function, which a test needs. `unused` and `unparam` found one field, two parameters and one result, which are deleted.
- The repetitions that remain would save under ten lines each, and under 100 together. Examples are the two parsers of shard ranges and the functions that sync a directory.
- The retry loops look alike, but each has its own rule for which errors are final and when to stop. A shared one would need an option for each rule.

Wrong guess: that the new features had repeated much logic, because they were written side by side. The search for it yielded only the last four steps above, with 179 lines.

Another 864 counted lines serve only the test tools: their commands in `cmd` have 505, and `diskfault` has 359. Moving them into the tools' packages would meet
the target without removing a line, so they stay.

### Alternatives

Each of these removes a function, and none was chosen. The lines are those of the mechanism's own files; permits and the thread policy each have about 30 more at their call sites.

| Delete | Lines | Measured cost |
|---|---|---|
| Permits | 117 | One run of `cluster-pause` on two cores had 86 Raft entries instead of 0, and two others had not ended after 65 s |
| The adaptive `GOMAXPROCS` | 142 | Operations per CPU-second fall by 12% at 2,800 requests/s per node, by 40% for saturated writes and by 59% for saturated gets |
| Only its part for nodes that only read | about 37 of those | 25% more CPU time per read, but 27% more gets/s and 23% more histories/s |
| Raw system calls on client connections | 49 | They gain [5 to 18% on gets](http-server.md), and cost the main workload 0 to 4% |
| The row cache | 199 | [Histories per CPU-second](row-cache.md) fall by 14 to 28%, even with twice the block cache |
| Shard patches in state deltas | 143 | [The delta of a rack loss](state-distribution.md) has 166,568 bytes instead of 4,721. It also needs a new wire version |
| The conversion of disk version 1 | 213 | Not a matter of speed: data directories of `c95852f` would no longer open |

The five mechanisms other than the conversion have 650 lines together, and the target needs 571 more. Meeting it would therefore cost nearly all of them.
