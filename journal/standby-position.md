# Where a standby shard keeps its position

## Problem

A replicator keeps no state, so each standby shard must store its feed cursor, atomically with the page that leads to it. The cursor must survive
everything that documents survive, and also their expiry. A promotion must then divide replicated records from new ones, for the old site's tail.

## Options

These were compared by reading the code. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Storage | A document under a reserved key | It would expire with its partition, and every search, count, export and feed page would have to skip it |
| | A record in the control plane | It is not atomic with the page, and puts Raft on the path of each page |
| | A log entry whose value stays in the copy's summary | Chosen. The summary is already in every manifest, rebuild and backup, so the engine's storage did not change |
| The page | A new message | It would repeat the retries, request history and admission of writes |
| | An atomic group that ends with the position | Chosen. It needed only higher limits: 16,384 changes and 34 MiB, since one source group can have 33 MiB |
| The promotion's `seq_no` | In the cluster state, or in an entry of its own | Each needs another step per shard before its first client write |
| | The `seq_no` of the last position | Chosen. It is why the position is the page's last entry and not its first |
| "Has documents but no position" | A new counter in the summary | Released manifests lack it |
| | The maximum of the summary's write, tombstone and removal `seq_no`s | Chosen |

## Rules that look correct and are not

Each is a mutation in `tests/mutation`. The last column has the seed that was reported first, as an offset from 10^12, where the standby's seeds begin.
At first every 13th ordinary seed had a standby. That replaced the workload of existing seeds, so it was undone.

| Rule | Failure | Seed |
|---|---|---|
| Compare a page with the committed cursor | Two replicators each commit a page after the same cursor | 6 |
| A primary that has the fencing state is fenced | A page that it logged earlier commits after the promotion has read the position | 13 |
| Use any stored position | After a failback, the snapshot still has the cursor of the old site's feed | 5 |
| An absent key is unwritten since the promotion | Suspending purges keeps tombstones, but a new document can expire. The tail then restores an older one | 9 |

Suspending expiry too would fix the last one, but a forgotten tail would then fill the disks. Such a key is a conflict instead.

The first guess for a restored shard was to ignore a position at or below the restored `seq_no`. After an accepted data loss, `seq_no`s are used again, and
terms are not, so the rule compares terms. A snapshot of a standby keeps its positions. The shard's data cannot tell it from an unwritten shard of a promoted
index, so the index's origin records that.

With the correct rules, 15,000 standby seeds passed.

## Cost

Three nodes with `GOMAXPROCS=2` each shared one disk and a 32-core machine whose load average was about 11. The index had 64 shards of three copies. Four goroutines
inside one node each submitted pages for 16 shards, in a closed loop and without HTTP. Documents had 300 compressible bytes and new random keys. The two page sizes
alternated, for 2 s each, so the figures omit the steady cost of merges.

| Changes per page | Changes/s in three runs |
|---|---|
| 4 | 29,450; 49,122; 40,656 |
| 250 | 340,550; 362,271; 357,878 |

Each shard had one page in flight, so small pages were limited by the commit's round trip. A replicator that falls behind gets larger pages. Evaluating pages took 2.6% of the submitting
node's CPU time, lookups 4.6%, and applying entries 11.6%, so nothing was optimized. Four pages of two 16 MiB documents took 0.41 to 0.85 s each.
Afterwards `verify` found all 192 copies equal.
