# Storage engine

This is the engine of the previous release, which is still written until `finalize-upgrade`. [partitions.md](partitions.md) replaces it.

## Problem

Every write is applied on three nodes, and the first estimate (17 to 19 us per Pebble insert, 7 us per absent-key lookup) made the engine half
of the product's CPU. `Apply` also runs on the event loop, so it may never wait for the disk, and a Pebble batch can. The aims were 3 us per
300-byte write, 1 to 2 us per absent-key lookup, and no stall above 100 ms, at 100 million documents per node in 600 MiB.

**Result:** the lookup aim is met while a copy's key filter is in memory. The write aim is missed: 4.9 us at 15 million writes and 7.4 us at 100 million.

## Method

    go test ./internal/engine -run '^$' -bench ParcelWorkload -benchtime 1x -engine.writes 15000000

Six copies, `CGO_ENABLED=0`, `GOMAXPROCS=4` (6 for the two earlier ingesting designs), a 900 MiB Go memory limit, ext4, all data in the page cache. Four of five writes
create a scan and the fifth overwrites a parcel's state. A parcel's ten scans are spread over a fifth of the run. The writer saturates the engine.
Times are process CPU microseconds with flushes and compactions, less the generator's share. Reads are uniform over all parcels unless marked.

**Each row is one run**, on a 32-core EPYC VM that others kept at a load of 40 to 270. Repeats differed by up to 20% for writes and more for
reads, so smaller differences mean nothing. Bytes written repeat to about 5%.

## Roofline

From profiles, per 300-byte document: buffer insert 0.3 us, sort 0.25 us. Each pass to disk then costs 0.4 us to compress, 0.2 us to decompress,
0.2 us in `write`, and about 0.5 us in Pebble's iterators and table writer. One pass gives about 2 us, and each further one adds 1.3 us. Leveled
compaction makes 3.1 passes at 15 million writes and 4.9 at 100 million, so Pebble cannot reach 3 us there. A read costs 5 to 10 us per block that
is not in Pebble's cache, and a history has one block in each level that holds a part of it.

## Designs

| Design | Writes | us/write | Bytes written per write | Absent lookup | Get | History | Empty history |
|---|---|---|---|---|---|---|---|
| Plain Pebble batches, 64 MiB memtables | 15M | 15.6 | 786 | | | | |
| Own buffer, ingested; filters on whole keys (`fc0547e`) | 2M | 5.7 | 147 | 7.0 | 24 | 54 | 33 |
| | 20M | 10.8 | 442 | 7.4 | 35 | 84 | 54 |
| | 60M | 14.2 | 625 | 10.8 | 46 | 137 | 102 |
| Own buffer and own size-tiered tables (`1509b29`, reverted by `708b6c6`) | 20M | 2.7 | 247 | 0.5 | 10 | 21 | 2.6 |
| | 60M | 3.0 | 311 | 0.3 | 15 | 35 | 5.1 |
| **Shipped:** own buffer, key filter, tuned Pebble | 15M | 4.9 | 346 | 1.1 | 33 | 51 | 0.8 |
| | 40M | 6.7 | 495 | 1.6 | 38 | 57 | 1.6 |
| | 100M | 7.4 | 546 | 26 (no filter) | 63 | 82 | 4.5 |

The size-tiered store (per-copy tables, merged six at a time) was the only design that met the write aim, and it passed the crash, bit-flip
and model tests. It is not shipped, because a hand-written LSM tree is outside the project's rule of using well-kept libraries. That costs
a factor of about two on writes and reads. Its lookups were helped by the benchmark's time-ordered ids, which a per-table maximum id excludes at once.

The shipped design takes 111 bytes of disk per write. Write amplification is 3.1 at 15 million writes and 4.9 at 100 million, against the final
size. At 100 million the longest backpressure interval was 247 ms and the longest `Apply` call 394 ms, at a machine load of 267; at 15 million and a
load of 90 they were 23 and 45 ms. How much of that is the machine is not known. Peak RSS followed the Go memory limit (908 MiB), and reopening took 57 ms.

| Other shapes | us/write | Get | History | Reopen |
|---|---|---|---|---|
| 60 copies, 15M writes | 4.7 | 33 | 58 | 24 ms |
| 2,000 copies, all active, 15M writes | 13.8 | 78 | 90 | 822 ms |
| 2 KB documents, 2M writes | 21 | 35 | 129 | 34 ms |
| 500 KB documents, 6,000 writes | 3,400 | 990 | 9,100 | 12 ms |

An idle engine with 60 copies holds 363 KiB of heap and has no timer. In a three-node `syncset bench` of about 40 s, the engine took 40% of a node's CPU under
`--workload bulk` and 16% under `histories`. The second figure was why there was no result cache; [row-cache.md](row-cache.md) adds one.

## Each setting by itself

15 million writes, against the first row. All rows but the last use columnar blocks.

| Change | us/write | Bytes written | Disk bytes | Absent lookup | Get | History | Empty history | Kept |
|---|---|---|---|---|---|---|---|---|
| Reference: 4 KiB blocks, Snappy, 8 sublevels, 512 MiB base level | 7.0 | 355 | 114 | 0.7 | 31 | 51 | 1.7 | |
| No key filter | 7.3 | 372 | 113 | 23.5 | 31 | 53 | 4.2 | filter kept |
| Value separation | 6.5 | 318 | 119 | 0.9 | 39 | 69 | 1.4 | no |
| MinLZ | 7.7 | 363 | 109 | 1.3 | 32 | 50 | 1.1 | no |
| No compression | 13.0 | 1,621 | 293 | 1.0 | 40 | 60 | 0.9 | no |
| 8 KiB blocks | 6.6 | 313 | 101 | 1.5 | 37 | 55 | 1.3 | no |
| **128 KiB file writes instead of 4 KiB**, also in the rows below | 6.4 | 370 | 115 | 1.7 | 36 | 56 | 1.4 | yes |
| No iterator reuse | 6.4 | 369 | 115 | 3.4 | 35 | 60 | 2.5 | reuse kept |
| 256 KiB index blocks | 6.7 | 368 | 114 | 1.1 | 29 | 49 | 0.8 | no |
| 4 sublevels | 7.0 | 413 | 114 | 1.1 | 28 | 56 | 1.0 | no |
| 2 GiB base level | 7.7 | 435 | 112 | 0.9 | 24 | 44 | 1.2 | no |
| **Row blocks** | 5.0 | 346 | 111 | 1.2 | 31 | 48 | 0.7 | yes |

With row blocks:

- 2 KiB blocks: 5.8 us per write, 133 bytes of disk, no faster reads.
- At 40 million writes, 16 sublevels wrote 447 bytes instead of 495, and a history took 65 us instead of 57. With a level multiplier of 5 it was 364
  bytes, but that was an accident of where the levels stood: at 100 million, 12 sublevels with that multiplier wrote 525 against 546.
- Pebble's `Get`, which stops at the first level with the key, instead of the iterator: 17.1 against 18.9 us for a state. Not worth a second path.
- Prefetching and the radix sort were added together with other changes and were not timed alone. Before the prefetching, the loads that it targets were 16% of the profile.

Wrong guess: that compression was the cost to remove. Without it the levels fill three times as fast, and the extra passes cost more.

## Decisions

**Bloom filters on the routing prefix, and a key filter in memory.** Pebble has one filter key. On whole keys, a history read loads a block in every
level, even for an absent parcel. On the routing prefix, a new scan of a known parcel loads blocks to prove that it is absent (23 us). So Pebble gets the prefix, and each
copy has a growable Bloom filter of keys and routing values at 14 bits each. It is only a cache: 30% of the budget holds about 50 to 100 million keys, and filters that
are never probed (replicas) go first. After a restart or an eviction, a scan rebuilds a filter once misses have cost about as much as that scan. The 100-million
run makes no lookups while it loads, so it shows the state without a filter, which a newly promoted replica can also be in. [key-filters.md](key-filters.md) revises this.

**No table spans two copies.** Corruption then names one copy, and a drop removes whole files without reading them. The cost is one file and fsync per copy and
flush, which is the 2,000-copy row. The largest buffers are flushed first, which doubles the average table.

**Pacing.** A buffer's memory is freed only when its flush commits, so writes stopped for 700 to 1,100 ms at saturation. Crediting half of the written bytes in advance gave 73 ms
at 15 million writes, but still 830 ms at 40 million. A further credit by time, for the sort and the fsync, gave the figures above. Each compaction writes 24 MiB/s, and faster as
level 0 deepens. The effect of that on the log's fsync p99 was not measured.

**Checksums start on request.** `OperationChecksum` only captures a view, and `WaitForChecksum` starts the hash, so a replay after a restart reads nothing.

**A catalog outside Pebble**, written twice, lets a node start with a corrupted database and report every copy as damaged.

## Bugs and hazards found

| Problem | Found by | Fix |
|---|---|---|
| A bit flip in a table or in the manifest stopped the node at startup | Bit-flip test on real processes | The catalog; the files move to `corrupt/` |
| Pebble takes a flipped manifest record for a torn write, rolls back, and deletes the newer tables | The same test: no copy was rebuilt | The catalog holds a lower bound per copy, and deletions wait until it is checked |
| A full disk is fatal for a manifest write, and a failed compaction is repeated at once | Reading Pebble's source | Manifest writes wait for space and have a reserve; a scheduler with backoff |
| With a routing prefix, Pebble would move all but a parcel's first scan to value blocks | Reading Pebble's source | `DisableValueSeparationBySuffix` |
| An I/O error during an ingestion named no copy, so the flush would be retried forever | Review (model-labelled) | Retries take one copy at a time |
| `MemFS.Link` deadlocks with `CrashClone` | Crash test | A lock in the test's disk |
| Prefetching read past a record, into bytes that `Apply` was writing (the values were unused) | Race detector | Loads stay within the record. The timings above predate this fix |
| A history returned 20 scans | The benchmark's own check | Two generated parcel ids had collided; the generator is now injective |

## Known limits

- A running snapshot, export or checksum pins the whole database's files, so a drop frees its space only after they end.
- Purged tombstones are deleted at once, but their space returns with later compactions.
- If both catalog files are corrupted, the node refuses to start until its data directory is emptied.
- Nothing here was measured with a page cache smaller than the data. [sustained-load.md](sustained-load.md) was, and changes the level and block sizes.
