# The write-ahead log

One log per node holds the entries of all its copies, so a batch costs one `fdatasync` however many shards it touches. That raises
four problems: the CPU cost of a sync, reading one copy out of a shared log, trimming when one copy is stalled, and telling a torn
tail from corruption. All figures are from a shared 32-core EPYC VM (ext4 on virtio, write-back cache, no FUA)
while other builds and tests ran, so they vary by up to 2x.

## What a sync costs

A throw-away program wrote 1,000 batches of 1,500 bytes, or 240 of 64 KiB, to a 16 MiB file, twice per method. CPU is the process's
user and system time per sync, in microseconds. Each cell has both runs.

| File and write method | 1,500 B: CPU | p50 | 64 KiB: CPU | p50 | CPU to prepare 16 MiB |
|---|---|---|---|---|---|
| Growing, `pwrite` + `fdatasync` | 175, 197 | 281, 269 | 538, 680 | 610, 767 | none |
| `fallocate`, `pwrite` + `fdatasync` | 140, 158 | 165, 212 | 343, 343 | 569, 438 | 0.1 to 0.3 ms |
| Zero-filled in 1 MiB writes, `pwrite` + `fdatasync` | 83, 115 | 145, 169 | 102, 209 | 161, 241 | 20 to 81 ms |
| Zero-filled in 4 KiB writes, `pwrite` + `fdatasync` | 132, 127 | 163, 188 | 115, 194 | 196, 272 | 21 to 36 ms |
| `fallocate`, `O_DIRECT` with `O_DSYNC` | 130, 162 | 169, 204 | 117, 191 | 235, 316 | 0.1 to 0.3 ms |
| Zero-filled, `O_DIRECT` with `O_DSYNC` | 88, 120 | 145, 179 | 72, 97 | 141, 187 | 3 to 16 ms |
| **Zero-filled, `O_DIRECT` + `fdatasync`** | 86, 101 | 143, 156 | 72, 122 | 158, 194 | 2 to 11 ms |

- Written blocks beat `fallocate` by about a third for small batches, and that is the state of a recycled segment. Filling the next
  segment with zeros in the background gives the same cost before recycling starts. The price is that those first bytes are written twice.
- Direct writes gain nothing measurable for small batches, 30 to 40% for large ones, and most of the cost of zero-filling. They also
  keep gigabytes of log that is rarely read out of the page cache. The price is that catch-up reads come from the disk.
- Wrong guess: that `O_DSYNC` would beat a separate `fdatasync`. It does not on a device without FUA. The separate call also works with
  the crashable in-memory file system, so tests and production run the same sequence. A device with FUA was not available to measure.
- Wrong guess: that zero-filling in large writes would make later small writes dirty large folios and cost more. It measured cheaper.

A batch rewrites the last partial 4 KiB block instead of padding it, which is what the page cache would do too. Padding would spend
4 KiB of retention on each small batch. `BenchmarkSync` (4 records per batch, through both goroutines) took 221 us per batch and
0 allocations. Rewriting turned out to be unsafe, and batches are now padded: see [storage-faults.md](storage-faults.md).

A process starts with a 256 KiB segment and quadruples the size up to `--log-segment-size`. The next segment is prepared only after
128 KiB are written, so 150 idle nodes hold 38 MiB of log.

## Reading one copy

| Option | Verdict |
|---|---|
| Scan the shared log from a sparse offset | Each of 60 copies reads the other 59 as well. Not built |
| A back pointer in each record | Reads backwards, which defeats readahead, and a corrupt record cuts the chain. Not built |
| **An index file per closed segment** | Memory holds one summary per copy and segment; the per-record locations stay on disk |

The index file also makes `Open` independent of the log's size, and attributes a corrupt record to its copy. `BenchmarkFullLog` uses
the worst case: 3.6 million single-entry records of 60 interleaved copies, about 1 GiB.

| | Result |
|---|---|
| `Open` with 180,000 unflushed entries | 0.56 s |
| Read all 60 copies completely, 1 MiB per call | 6.8 s on 4 threads (12.8 s in another run with 32 threads) |
| CPU per record read | 3.4 us, of which 2.1 us is the `pread` |

Records less than 4 KiB apart share one `pread`, so busier copies and bulk records cost less. `mmap` would remove that system call,
but turns a disk error into a signal; it was not tried.

## Trimming with a stalled copy

Segments are trimmed oldest first. If the oldest holds unflushed entries, the log asks the engine to flush, waits one second, and
appends what is still unflushed again. Three simpler rules were rejected on paper:

- Repeating the entries as an ordinary append. An append discards everything after its first entry, so a crash in the middle of the
  repeated tail would lose acknowledged entries. Repeated entries have their own record kind, which discards nothing.
- Repeating whatever the index shows. A truncation that is appended but not yet synced is not in the index, and the discarded entries
  would come back behind it. The log compares record numbers and tries again later.
- Always repeating. If the engine is behind, the whole log is unflushed and would be copied in a circle. Entries are repeated only
  while they are at most half of the log.

## Torn tail or corruption

Any pages of the last batch can be missing after a power loss, so a valid record after a defect proves nothing. Each record
therefore stores how much of the segment was durable before its batch. A defect below the highest such value is corruption; any
other is a torn tail. Closing a segment writes an end record in a batch of its own, which covers the last batch too.

Corruption of the very last batch before a crash cannot be told from a torn tail. The copy then looks like a slightly old disk,
which the protocol tolerates because a restarted member is unverified.

Header and payload have separate checksums. A corrupt payload damages one copy, and only if it is unflushed. A corrupt header in a
segment without an index file could hide a truncation of any copy, so every copy whose unflushed entries are not all replaced after
it is damaged, and everything before it is discarded. Damage is itself a record, so it survives restarts and trimming.

## Checks

`TestCrashAtEveryFileOperation` takes a power-loss image before each modifying file operation (about 1,100 per seed, keeping none,
half or all of the unsynced pages) while one copy is stalled and the log wraps, and also interrupts recovery itself. Its first
version waited for a trim that the one-half rule forbids, because it left other copies unflushed; it now flushes them first. The
crash, bit-flip and fuzz tests found no defect in the log.
