# Full nodes

This entry comes from the unreleased commit `79917b8`. [Its port](full-nodes-port.md) says which of its changes today's code has.

`4e7be89` had been measured on nearly empty nodes. On full ones an interrupted rebuild started again, the routing filters did not fit, the defaults assumed 800 GB, and a starting node held its clients.
[The sizing guide](../docs/deployment.md#sizing) has the results for operators.

## Method

One copy was filled through a real node in 275 s. The short retention closes partitions as 90 days would, and was raised to `90d` before any expired.

```sh
syncset bench --url URL --workload lifecycle --id-shape uuid --mix bulk=1,state=20 --bulk-size 200 --parcels 122000 --document-size 440 \
  --index scans --shards 1 --replicas 0 --index-setting index.retention=280s --rate 17000 --duration 265s --skip-read-back
```

It has 44.8 million documents in 10.9 GB: 18 closed partitions, 94 tables, 8.7 MB of routing filters and 68 MB of key filters. For a full node, an empty index of 60 or 450 shards was stopped, and each copy got
that manifest and hard links to those tables. Memory, table counts and CPU time are therefore real, but **no figure of a full node includes a disk read**. The load was `--workload lifecycle` with new parcels, on the node's 8 cores.
Other jobs shared the machine, so single p99s vary by several times. The descriptor limit could not exceed 20,000, so more than 2,500 open tables were never tried.

## Resuming a rebuild

The target stores each table under its hash, with the staging that restores already used, and lists hashes and sizes when it accepts an offer. No manifest names those files, so they are never a copy.

| Problem | Options | Choice |
|---|---|---|
| A table is up to 256 MiB, and so a large part of a small copy | Whole tables, or bytes | Bytes. The kept prefix is written again into a new file, since its fsync may have failed, and the hash covers both parts |
| The source merges what the target has | Keep the first snapshot's view; or keep its runs out of merges | The second. A view dies with the source, pins write buffers, doubles the space of merged runs and blocks `_forcemerge` |
| A transfer that always fails would hold every new run | One hold for all attempts | It ends with success, a new term, or ten minutes without an attempt. Expiry and force merges ignore it |
| The write buffer has no hash | Flush it first | Only if it is 2 MiB and a sixteenth of the copy |
| A staged file changes while the target is down | Hash it again after a restart | A bad one is deleted, and the next attempt sends it. Restores now check theirs too |
| The control plane moves a copy only if most of it is missing | Delete the staged tables when the rest does not fit | They also count in the disk report |

`_forcemerge` needed no change: it waits for a recovering copy to execute the merge, and then for that node's deletions. With the 10.9 GB copy and 2,500 requests/s to it, `kill -9` at 70% sent 1.0015 times
the copy for the target, and 1.0038 for the source, which was the only other copy. The first attempt at this measurement was void: the settings request blocks for 30 s, so the kill came after the transfer.

### With another primary

Another primary, or a restarted one that has merged meanwhile, shares only the sealed partitions. They are sent first, so only an interruption near the end repeats anything.
We filled two copies as above but without a retention, and compared their tables after each 0.6 million documents. The open partition has about 310 bytes per document and a sealed one 232.
**Wrong guess:** that an eighth of the documents is an eighth of the bytes. Each row is one fill of 8 to 11 GB.

| A partition closes at | Largest open share that was sampled | Just before a close, by arithmetic | Partitions of 10 GB, by arithmetic |
|---|---|---|---|
| 1/8 of the documents (before) | **14.5%** | 16% | 15 |
| 1/13 | 9.2% | 10.1% | 18 |
| **1/16**, as a full retention of any length does | 8.0%, from the second fill | 8.3% | 19 |

In that last state, the primary got `kill -9` after it had sent 99% of a rebuild of 10.9 GB. It and its successor together sent **1.070** times the copy.

An index without a retention now closes its first 24 partitions at a sixteenth, and so reaches the limit of 32 at about 80 GB of documents. One with a retention keeps the eighth:
each busy week would otherwise add partitions, whose routing filters the sizing guide has no room for.

**Limit.** More than 10% can still be sent twice for a copy below about 7 GB on disk, where `--min-partition-size` decides, and for one above 14 GB without a retention.
With a retention it can while the open partition has over a thirteenth of the documents, as in the first 80% of the first retention period. A partition that is still being sealed counts as open.

## Memory

Filters were ranked by probes per byte within 16.5% of the budget. Routing filters now come first, and borrow up to as much again from the write buffers, which only makes flushes smaller.
One run each, at 10,000 requests/s offered:

| Copies | Budget | Routing filters that fit | Requests/s | p99, ms |
|---|---|---|---|---|
| 450 | 1 GiB, the earlier default and code (`99148f8`) | 5% | 2,291 | 26,870 |
| 450 | 16 GiB, the default with 32 GiB | All | 9,971 | 28 |
| 60 | 512 MiB | 34% | 3,924 | 12,321 |
| 60 | 2 GiB, where 68% would have fitted before | All | 10,024 | 8.5 |
| 60 | 8 GiB | All | 9,921 | 2.9 |

The collapses include reopening tables, since the descriptor limit was too low as well. `syncset dev` keeps 1 GiB per node, and so do gateways, because they share their machine.

## Start-up

| Fault | Before | After |
|---|---|---|
| The HTTP listener was bound before the storage was opened. Longest wait of a client, 450 copies: clean stop; `kill -9` | 0.54 s; 1.38 s | At most 0.04 s in all runs |
| One goroutine loaded all filters. Time until the routing filters of 450 copies are in memory | 11.8 s | 3.2 to 4.8 s with eight |
| The garbage sampler read 64 chunks of every run at full speed, 550,000 for 450 copies. p99 of the first seconds, 60 copies | 11.2 ms | 2.9 ms with a pause of 1 ms per key. Yields alone are in the first figure |

After `kill -9` at 50,000 writes/s, 450 copies answered after 10 s, and after 4.9 s once the flush limit was bounded.
We found the last two only by building the full node. The pause spreads sampling over about ten minutes, in which cleaning waits.

The retained log was a further fault: on one of 20 machines 2 GiB last 74 s, so a reboot cost a rebuild of 6 TB. Its default is now 1/400 of the disk. With 450 copies and 2,048 segments, as many as 32 GiB have, but of 1 MiB each,
a start took 0.7 s and 140 MiB more than an empty node.

## The rebuild's rate

Refilling 6 TB in five hours takes 330 MiB/s. Each cell is the median of the seconds' p99 as a multiple of idle, and in brackets the worst second in ms, over 30 s at 5,000 to 10,000 requests/s.
Both nodes were on one machine. On the 8-core VM the source was in tmpfs, and the target on the disk.

| Target's disk | 100 MiB/s | 400 MiB/s | Rising while syncs stay fast | The same with a ceiling (chosen) |
|---|---|---|---|---|
| tmpfs | 1.12 (11) | 1.18 (13), 1.36 (14) | | |
| The VM's, about 230 MiB/s | 0.95 (4) | 1.15 (7) | 1.14 (5), at 224 MiB/s | 1.14 (5), at 188 MiB/s |
| The same, capped at 160 MiB/s | 0.99 (3) | **24.6** (69) | 1.07 (**31**), at 135 MiB/s | 0.86 (20), 0.94 (15), 0.98 (17), at 136 MiB/s |

Wrong guess: a fixed rate from the disk's size was enough. It passed on the first two disks. Halving the rate after a slow period then fixed the median, but probed the limit again every few seconds, and the mean of the
seconds' p99 was 2.7 times that of idle. So an overload now also sets a ceiling, which grows back in five minutes. That changed nothing at first (2.6 to 3.0 in three runs), because one sync of 30 ms hardly moves
the mean of hundreds. With each sync weighted by its duration, it is 1.0 to 1.3, and one or two seconds of a run are slow. The price is a lower rate on a noisy disk. The last two columns come from a build that took this disk for a large one.

The rate does not react to a slow network. Between two VMs, whose tunnel carried 60 MiB/s, the ratio was 1.15 at either limit in the one undisturbed run, but [partitions.md](partitions.md) has 3.2 for a busier link.
Four transfers per node are enough, since one reaches 360 MiB/s. Log replay stays at 100 MiB/s, because it passes through the event loop. The effect of the faster scrub, 35 MiB/s on 11 TB, was not measured.

## `verify` and `_forcemerge`

Each had an hour per shard, and the command an hour in all, which 450 copies at 10 to 14 s each exceed. A shard's wait is now repeated every 30 minutes while its node's count of bytes read for such requests changes.
Progress is in the node's report. Streaming it in the response was rejected: the server's write timeout covers the whole body, and `_forcemerge` must answer with OpenSearch's single object.

## Partitions by size

The default `--min-partition-size` of 1 GiB suits these copies. With a retention, a partition of 1.4 GiB is a sixteenth of the documents and the rule needs an eighth, so it acts only while the index is less than half full: it added 2 partitions to 16.
Without one, by arithmetic, 21 to 25 GB of documents make 19 to 22 partitions.

## The basis of the sizing guide

One copy had 44.8 million scans of 440 bytes, 20 for each parcel, in 19 partitions: 10.9 GB in 94 tables, with 8.7 MB of routing filters and 68 MB of key filters.
The full nodes had **hard links** to those tables, in tmpfs, so their figures include no disk reads. Each had 8 cores, shared with the load generator, and was the primary of every copy.
The descriptor limit was 20,000, so at most 2,500 tables were open.

| One node | 60 copies, 650 GB | 450 copies, 4.9 TB |
|---|---|---|
| `--memory-budget` | 8 GiB | 16 GiB |
| Tables; routing filters | 5,640; 0.52 GB | 42,300; 3.9 GB |
| First answer after a clean stop; after `kill -9` | 0.1 s; 0.6 to 0.9 s | 0.6 s; 1.5 to 2 s, or 4.9 s after 50,000 writes/s |
| Routing filters are loaded after | 1.1 to 1.2 s | 3.2 to 4.8 s |
| Resident memory once all filters are loaded | 1.9 GiB | 6.5 GiB, and 9.8 GiB after 40 s of those writes |
| p99 at 10,000 requests/s, in the first 20 s, on a busy machine | 2.9 ms, 8.8 ms | 28 ms, 18 ms |

| That copy, between two nodes on one machine | Time | Clients' p99 in the median second, as a multiple of idle |
|---|---|---|
| Rebuild at 100 MiB/s, in tmpfs | 106 s, from the rate of its first 30 s | 1.12 |
| Rebuild at a fixed 400 MiB/s, in tmpfs | 29 s | 1.18, 1.36 |
| Rebuild at the default rate for a large disk, onto a disk that writes 230 MiB/s | 55 s, from the rate of its first 30 s | 1.14 |
| The same onto a disk of 160 MiB/s | 76 s, likewise | 0.86 to 0.98, with one or two seconds at 5 |
| `kill -9` of the target or of the source at 70% | 0.2% and 0.4% more bytes are sent | Not measured |
| `syncset verify` | 10 to 14 s | Not measured |

## What remains

- Locating a key in 19 runs took 13 µs with 60 copies and 19 µs with 450, mostly in cache misses, before `49b2bb3`. Benchmarks on empty nodes do not pay this.
- A cold start, a rack's rebuild, and `verify`'s effect on the p99 were not measured at this size.
