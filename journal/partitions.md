# Partitions: 90 days in one index

## Problem

One Pebble tree per node cannot expire data, and it slowed down as it filled. With a 13 GB copy, `c95852f` took 197 s to rebuild and 94 s to verify, filled at 47,000 writes/s
instead of 290,000, and ran for hours without its key filter after a promotion. Deleting returned no space. [retention-clock.md](retention-clock.md) has the protocol; this file has the engine.

## Roofline

Worked out before the design. A full node has 60 copies of 43 million documents, 4 GiB of budget and 12 GiB of page cache. An eighth of that is 300 million documents in 512 MiB,
of which the engine gets 282 MiB and its filters 85 MiB. A parcel's 20 scans span five days and a partition 5.6, so a parcel is in 1.9 partitions.

| Cost | Floor | Consequence |
|---|---|---|
| Filters on all keys | 300M x 12 bits = 450 MB | They cannot be in memory |
| Filters on routing values | 15M parcels x 1.9 x 16 bits = 57 MB | They fit. Key filters are then needed only where the parcel is: 28 MB per partition |
| A create's lookup | 25 runs x one cache miss; 2% repeats + 16 x 0.1% + 0.4% per matching run = 0.04 reads | 1 to 3 us if the misses overlap, and the reads cost as much again |
| A history | 1.9 reads, if no chunk splits a parcel and the index is cached | The index must stay near 0.7 bytes per document: chunks of 16 KiB |
| Bytes stored | About 90 bytes of entropy in a scan with a UUID | Snappy and S2 keep 170. Only an entropy coder reaches 125 |
| Bytes written | A flush and two or three merges at 170, and one rewrite at 120 | 600 to 800 with tiers of six. A leveled tree wrote 1,676 |
| Rebuild, `verify` | 5.3 GB at the disk's 230 MB/s; 43M x 1 us to decode | 23 s by file; 43 CPU-seconds, so `verify` must be parallel |

## Design

**A copy is a list of sorted runs**, named by its own manifest. A flush appends a run, six similar runs are merged, and a closed partition is rewritten as one run with Zstandard. A
close entry freezes the write buffer, so no run spans two partitions, and every copy seals a partition as the same bytes. The exceptions are a purge that lands between two copies' rewrites, and a
cleaning. Nothing depends on that equality but the size of the next backup.

**Purge and expiry only move horizons** (`partition.Summary`). A key's latest record is visible if it is above its horizon, so copies agree whenever their files go. A merge drops an invisible record only if no earlier
run has its key. An expired partition with unpurged tombstones is merged down to those. We rejected a separate file of tombstones: once a newer partition's document expired, the tombstone that it had replaced would be visible again.

**`_count` is exact** because a write that replaces a document of a closed partition names its `seq_no`. The same counts give each partition's garbage for free: live records in its runs, less its documents. At a third it is cleaned.

**Tables are Pebble sstables of compressed chunks.** Without cgo, Pebble creates a Zstandard decoder for each block; an earlier prototype's history took 389 us that way. So the sstable provides the index, checksums and cache, and
stores chunks that we compress, cut between routing values. Filter pages are entries too, so a filter that is not in memory costs one 4 KiB read.

**Filters are ranked by probes per byte.** A replica is not probed, so each flushed write counts as the probes that it would cost a primary. A promotion finds them loaded.

**`verify` hashes records, not files.** Comparing the hashes of sealed files would be cheaper, but it would make equal files a condition of correctness, forbid local cleaning, and not help an index without
retention. A sum of record hashes is independent of files, and runs on up to eight key ranges at once. File hashes serve the scrub, rebuilds and backups.

**The released database** is written until finalization, and is then each copy's first run until a paced merge converts it, one copy at a time.

**`_forcemerge` also erases the logs.** Cleaning the tables was not enough: the document stayed, uncompressed, in retained and recycled log segments.

## One engine

    CGO_ENABLED=0 go test ./internal/engine -run '^$' -bench Lifecycle -benchtime 1x -timeout 2h -engine.documents 300000000

It runs in a memory cgroup of four times the budget. Every copy is a primary, a quarter of the writes overwrite a state, and every history is checked. Histories are uniform over the 90 days. The lookups are single creates, 2% of them repeats.
Times are process CPU. **Each row is one run.** The quarter-scale rows (75 million documents, two copies, 128 MiB) ran on separate 8-core VMs, whose speeds differ.

| Run | Lookup us, reads | History us, reads | Bytes written | Stored per write, per document | Thousands of writes/s: first, second, last tenth | Peak MiB |
|---|---|---|---|---|---|---|
| 300M, time first, on a machine whose load varied from 30 to 220 (`c492d73`) | 9.6, 0.033 | 285, 1.81 | 462 | 80, 103 | 169, 118, 61, which follow that load | 469 |
| 300M, UUID, idle machine, stopped by a 15-minute limit in the eighth tenth (`c492d73`) | | | | | 384, 328, and 301 in the seventh | |
| 75M, UUID (`c492d73`) | **11.2**, 0.037 | 285, 1.89 | 543 | 95, 122 | 163, 136, **102** | 141 |
| 75M, parcel first (`6eee411`, as below) | **10.6**, 0.036 | 293, 1.86 | 463 | 76, 98 | 187, 159, **138** | 141 |
| 75M, UUID, no retention | 6.6, 0.026 | 168, 1.23 | 644 | 100, 128 | 183, 145, **79** | 141 |
| Alternative: only index blocks in the block cache (`5a32b7b`) | 11.5, 0.036 | 314, 1.89 | 542 | 95, 122 | 170, 126, 108 | 141 |
| Alternative: 45% of the engine's memory for filters, not 30% (`39c6399`) | 9.8, 0.033 | 311, 1.89 | 543 | 95, 122 | 163, 136, 94 | 142 |
| Alternative: tiers of four (`1400711`) | 8.5, 0.034 | 278, 1.83 | 696 | 95, 122 | 174, 159, 89 | 141 |

No alternative won beyond the differences between machines, and all three are reverted. At 128 MiB the Go limit is the whole budget, so the executable's pages exceed it. Expired files were gone after 1.6 to 1.9 s, and reopening took 9 to 18 ms.
The complete 300M run had 716 files, deleted a partition of every copy in 6.9 s, reopened in 36 ms, and stalled for at most 199 ms. Its CPU per write rose from 25.5 us in the first tenth to 34.7 in the last.

**Profile** of the 75M UUID run. A write costs 30 us: reading the previous state 9.4 (3.6 in `pread`), merges 6.5, filter probes 3.0, scheduler and new stacks 2.4, flush 1.6, collector 1.1, generator and `Apply` 1.7.
A create's lookup: probes 3.2 us, chunks 3.0, filter pages that are not in memory 2.2, the call itself 1.9. A history: `pread` 115 us, Zstandard 48, Pebble's cache and allocation 34, probes 10.

**The lookup is at its limit**: 9.6 us at full scale, and 10.6 and 11.2 on VMs at quarter scale. The floor is the 2.7 us of its disk reads and about 1 us of overlapped probes. The two alternatives that got below 10 us cost memory
that the caches need, or 28% more bytes written, and their gain is no larger than the spread between VMs.

**The last tenth is missed**, by 22% at the seventh tenth of the quiet run and by 26 to 38% at quarter scale. The first tenth starts empty: for half of it most states are new, the page cache holds everything, and
no partition is sealed until its sixth day. Most of the drop is therefore between the first two tenths; from the second to the seventh the quiet run lost 8%. What still grows is the probes, from 8 runs to 25, and key filters that
leave memory. Their floor is about 2 us of 28. To be within 20% of an empty store, overwriting a state would have to need no disk read, and the last day of states is larger than this page cache.

**Without retention** the last two tenths contain a merge of the whole copy, and five days of states are spread over larger runs.

**Memory and files at 2.6 billion documents.** The rows above have that node's ratio of documents to memory. Filters, caches and buffers are bounded by the budget, and open tables by a list of 8,192. With 60 copies, as a real node has, and 8 million documents in 128 MiB, the engine had 1,163 files and 1,110 open, and peaked at 152 MiB; the longest stall was 642 ms, on a machine at a load of 170. A full node would have about 6,700 tables.

### Each change by itself

| Change | Effect |
|---|---|
| Load all runs' filter lines before testing any, and sample the probe counter, whose atomic add serialized the misses (`345c3c4`) | Probes fell from 18% of a profile to 10 to 13%, in different runs |
| Probe a large lookup on several goroutines (`ed215f2`) | Fill of three nodes from between 132,000 and 143,000 writes/s to 164,000 |
| Keep the last decompressed chunk (`c237272`), reuse scan buffers (`f77b831`) | Not timed alone |

Wrong guess: a 24-million-document trial ran at 900,000 writes/s, so we expected 300 million to fit in 15 minutes. Its states were still in the page cache.

## Three nodes with a 13 GB copy

One shard of 45 million scans with UUIDs (5.6 GB on disk) in about 17 partitions, the open one with 12 million, on three 8-core VMs, with a client on a fourth, at `6eee411` and `79dad1e`. The load is `bench --workload lifecycle` at 2,333 writes/s.
Its parcels are new, so it probes all partitions but reads only the open one. Caches were dropped in the guests, not on their hosts. **One TCP connection between these VMs carries 67 MB/s**, and a disk writes 230 MB/s.

| Figure | Limit | Runs |
|---|---|---|
| p99 in the second of a primary's `kill -9`, ms | 100 | 136, 98, 105 |
| From the third second on, each second | 10 | 7 to 15, and one second each at 73 and 38 |
| After a restart of all nodes: first second; from the third | 100; 10 | 10, 14, 16; 8 to 13 |
| `verify`, s | 20 | 25.6, 16.4, 16.9 |
| Unthrottled rebuild onto the primary's own VM and disk, s | 30 | 27.7, 14.8, 15.9 |
| The same between VMs | | 92, which is the link's rate |
| Fill, thousands of writes/s | 200 | 141 from empty to full, before `ed215f2`; then 164, 165 and 167 when full |
| p99 of a whole run, ms: idle; scrub; rebuild at the default rate; rewrite and expiry | 2x | 11.7; 14.6; 37.6; 43.0 |

**Latency after a promotion.** The floor is the same cluster with an empty index: 70 ms in the second of the kill, and 9 to 17 ms otherwise, since a write crosses the VMs' tunnel four times. So the data adds little. The controller promoted 3 ms after
the session closed; the rest of that second is the killed process's exit and the clients' retries. Alternatives: sending each request to the primary gave 45 ms and then 15 to 24, `--max-batch-interval 0` gave 67 and then 9 to 11, and a
graceful stop no second above 13. In the first promotion and in these two alternatives, the seconds *before* the kill alternated between normal and about 200 ms. Two other cold primaries never did that. We suspect one VM's disk, and did not establish it.

**Fill.** 165,000 writes of 400 bytes are 66 MB/s to each replica, which is the link's rate. The primary's profile: event loop 58% of a core, lookups 75% over several, merges 35%, HTTP 18%, flush 18%. The loop's 3.6 us per write allow 280,000/s.
Alternatives: 64 connections instead of 16 changed nothing, and without replicas a new index took 295,000/s. With all three nodes and the client on one 8-core VM, seven fills of 2.7 or 8 million
documents ran at 188,000 to 242,000/s. No full copy was filled over a faster link.

**Background work.** The default `--recovery-rate` exceeds this link, so the rebuild saturated it. The rewritten partition had 12 million documents, four times the real size. The sender's profile is 74% of a core at 350 MB/s, nearly all
in `read` and `write`; a rewrite is paced to about half a core and 25 MB/s. So with a spare core and a tenth of the disk, the floor is no slowdown.

The alternatives ran with `benchmarks/background-work.sh` on one VM, whose three nodes share a disk but no slow link. It has one partition of the real size, not a full copy. Ranges of each second's p99, in ms, for each run:

| Work | Before | During |
|---|---|---|
| Rewrite | 2.4-4.1; 5.0-6.1 | 2.9-7.1; 3.3-17.7 |
| Rewrite at 24 MiB/s instead of 64 (`440a309`) | 4.7-7.6; 4.1-7.7 | 4.3-6.6; 3.2-14.0 |
| Rewrite with writeback every 128 KiB, and deletion at 64 MiB/s (`5e80443`) | 6.1-10.5; 5.2-12.8 | 2.9-8.2; 2.9-8.6 |
| Rebuild at the default 100 MiB/s | 6.2-12.7; 2.7-6.1 | 5.5-13.9; 3.0-11.1 |
| Rebuild at 50 MiB/s | 5.1-5.6 | 3.1-10.5 |
| Rebuild at 25 MiB/s | 5.7-10.2 | 2.7-4.3 |

The seconds around the expiry were at 4.7 to 12.8 ms in all variants. The idle seconds vary as much as the variants do, so two runs cannot rank them, and both commits are reverted. The smaller writeback had the best worst second
and deserves more runs. On a link below about 2 Gbit/s, `--recovery-rate` should be lowered. Latency while a large index is deleted was not measured.

**`verify`** uses 4.6 cores: decompression 42%, reading 20%, merging and hashing the rest. The first run also had a cold host cache.

## Deletes

`BenchmarkDeletes`, one run each on a VM. The documents of one routing value are read as a history after each step.

| | After the creates | After the deletes | After the purge |
|---|---|---|---|
| 100,000 of 2 KB, released format | 133 MB | 135 MB, history 568 ms | 136 MB in 181 files, 979 ms |
| The same, partitioned | 129 MB | 0.6 MB, 18 ms | 7 KB, 0.03 ms |
| 16 million of 300 bytes, partitioned | 3,563 MB in 72 files | 56 MB in 41 files, 20 ms | 7 KB in 10 files, 0.04 ms |

## Released data

A node with 10 million documents written by `c95852f` answered `_count` 0.8 s after its start, and had no file of the new format before finalization. It then took a retention, and converted itself in 122 s on a loaded machine.

## Tests

The model test and the crash at every fsync, rename and deletion run in the released format, in the new one, and across the conversion, with closes, expiries and force merges. By hand, we removed the check for an earlier record before
dropping a tombstone, the keeping of tombstones at expiry, and the directory fsync before a manifest's rename. Each failed a test.

## Known limits

- A rebuild, backup or `verify` in progress keeps expired files until it ends.
- Garbage is estimated from the average document size, so a few large deleted documents among many small ones wait for `_forcemerge` or expiry.
- A large merge waits until twice its output is free. An index without retention merges its whole copy now and then.
- Documents without a routing value put every key into the routing filters, which then no longer fit in memory. That case was not measured.
