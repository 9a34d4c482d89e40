# Snapshots and restores

## Problem

The only backup was an export: inconsistent, without settings, and about 13 days long at 40 TB. A snapshot must survive the failure of any node and of
the control-plane leader, and a deletion must never damage another snapshot, even when a process pauses for any time in the middle of a step.

## Who records progress

| Option | Verdict |
|---|---|
| The leader tracks each shard in Raft, as OpenSearch's cluster manager does | 3,000 entries per snapshot, and controllers would need the repository's credentials. Not built |
| The node that received the request drives the others | The snapshot dies with that node or gateway. Not built |
| The state lists a task; primaries upload; the repository records progress | Chosen |

Every node derives its jobs from each state. A new primary finds no manifest and uploads the shard. The live node with the lowest id lists the manifests and
writes the result. Objects are created only if absent (`link`, or `If-None-Match`), so a duplicate or late step changes nothing. Registration checks that the server honours this.

The position needs no barrier. A node that is the primary in a state with the task, and whose no-op has committed, has applied every write acknowledged before the task.
The engine applies whole groups, so none is cut.

## Deletion without locks

Content-addressed names were the first idea. With them, a cleanup that pauses after listing would delete a file that a later snapshot has uploaded again under the same
name, and no lease can prevent that without a clock. So a file's name is used once, and starts with its snapshot's id. A snapshot reuses only the files of a parent that its start record names.
It writes that record and then checks the parent for a deletion marker; a cleanup follows the marker and then reads the start records. One of them sees the other.

A first draft listed the records twice before it read any manifest. That fails when, meanwhile, a child completes and a second cleanup removes its parent's manifest:
the first cleanup then finds no user of the shared file. A cleanup now counts only if the listing after its search equals the one before.
`TestDeletionNeverDamagesAConcurrentSnapshot` pauses each side before each of its accesses.

## Restore

| Option | Verdict |
|---|---|
| The primary loads, and rebuilds the replicas | A third of the repository's reads, but two transfers in sequence, with members marked as failed meanwhile. Not built |
| Every copy loads the same position | Chosen |

While a shard has `is_restoring`, an empty copy takes no role, and the primary refuses all requests. The flag ends when a no-op has committed, which needs every member.
A promoted empty copy simply loads first. Terms continue from the snapshot's highest. That broke an assumption of `recover-cluster`, that the state's version bounds all terms.

A stamp becomes the leader's current reading minus the age in the snapshot. The committed clock would not do: it lags the leader's by up to a tick, which would age every document by as much.

Existing users are never replaced. A missing user may have been revoked, so it returns only on request, or in another cluster that has just its first user.

Files are stored in parts of 1 MiB. That gives retries, bounded memory and a checksum per request with one PUT call, and leaves no incomplete multipart uploads.
An increment lists the parent's parts instead of reading the reused tables, so it replaces a missing or truncated part, but inherits one with flipped bits.

## Speed

The targets are 100 MB/s per node, a foreground p99 within 2x, and an increment of at most 15% after 5% new data. Throughput is met on `fs` and missed on S3.
The p99 is missed on both. `scripts/benchmark-backup` ran three nodes with 512 MiB each, 24 shards of 4 kB documents that hardly compress, and 6,000 foreground requests/s
for 4 s per phase. The virtual machines were noisy, most rows are one run, and no run on a quiet machine exists. Lists are consecutive runs.

### Three 4-core machines, and SeaweedFS with the load generator on a fourth; 1.2 to 1.5 GB

| Build | Idle p99, ms | Snapshot, MB/s per node | Its p99 | Restore, MB/s per node | Its p99 |
|---|---|---|---|---|---|
| 8 MiB parts, 4 shards at once | 24, 116, 257 | 34, 54, 44 | 84, 162, 266 | 69, 79, 75 | 268, 255, 246 |
| A thread for each transfer (18bd67f), while profiled | 19 | 41 | 258 | 75 | 258 |
| That, with 1 MiB parts (4d227cc) | 16 | 59 | 38 | 76 | 47 |
| That thread, 8 MiB parts, one shard at once (383c9cd) | 21 | 21 | 42 | 37 | 37 |

**Roofline.** With no other load, four `curl` processes per machine moved 8 MiB objects to the same server at 66 to 155 MB/s per machine, and from it at 88 to 147. Two of the three machines
stayed below 75 MB/s for uploads, and a snapshot ends with its slowest node. So this network cannot reach the target, and 1 MiB parts reach about 85% of that bound.

**Profile** of one node, over 20 s of a snapshot and a restore: 0.55 of 4 cores in use. The restore took 45% of the samples, of which 39 points were `write` into the page cache and 4 reading and checking
parts. The upload took 6%, and the event loop and HTTP 23%. The node is not short of CPU, which is why the first guess, extra threads, gained nothing here. They stay, because
a node in polling mode would otherwise run its transfers on its only thread. Smaller or fewer bursts are what lowered the p99.

**Choice.** 1 MiB parts, and 8 shards at once (f1bad55), since four requests of 1 MiB at an assumed 50 ms would give only 84 MB/s on a remote S3. That count was not measured over a network.
The price is 40 million objects for 40 TB. So a cleanup now holds one shard's names at a time, and the check before a restore ends after a minute.
Not tried: 8 MiB objects whose bodies are paced, which might give the same latency with an eighth of the objects.

### Everything on one 8-core machine; `fs` in memory; 0.8 to 1 GB

| Build | Type | Idle p99, ms | Snapshot, MB/s per node | Its p99 | Restore, MB/s per node | Its p99 |
|---|---|---|---|---|---|---|
| 18bd67f | `fs` | 5.1, 5.5, 9.1 | 124 to 132 | 20, 7.9, 24 | 129, 129, 129 | 47, 42, 61 |
| 18bd67f | S3 | 5.3, 13, 102 | 74 to 103 | 122, 147, 45 | 126, 114, 108 | 124, 179, 124 |
| f1bad55 | `fs` | 5.7 | 130, 131 | 127 | 130 | 8.3 |
| f1bad55 | S3 | 9.8 | 74, 106 | 47 | 114 | 46 |

The default limit is 134 MB/s. The 127 ms was not explained. With the repository on the nodes' own disk, on a busy machine, the first build reached 112 to 119 and 127 MB/s, at a p99 of 43 and 38 ms against 9.

### Increments

After 4 to 5% new data, 14 of 15 snapshots uploaded 4 to 13% of their predecessor, and one 26%. An increment repeats the write buffers and every table that a merge of the open partition has
rewritten, which is the likely cause. After a failover it repeats the open partition, whose files differ between copies. Without `index.retention` no partition closes, so that is the whole shard.

### Each request, on a busy machine with three nodes and `fs`

| Request | 1 shard, 100 documents | 600 shards, 60,000 documents |
|---|---|---|
| Register | 23 ms | 36 ms |
| Snapshot | 83 ms | 1.8 s |
| List, and status | 6 and 8 ms | 5 and 7 ms |
| Restore | 79 ms | 8.2 s |
| Delete | 14 ms | 0.8 s |

Deleting two snapshots of 1 to 1.5 GB took 80 to 450 ms.

### Projection for 40 TB on 150 nodes

Each node uploads 267 GB and loads 800 GB, for three copies. These are estimates, and need a repository that sustains 150 times the rate.

| Rate per node | First snapshot | Increment of 10% | Restore |
|---|---|---|---|
| 130 MB/s, as on `fs` | 34 min | 3.4 min | 1.7 h |
| 59 and 76 MB/s, as on S3 over the slow network | 75 min | 7.5 min | 2.9 h |
