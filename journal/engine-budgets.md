# The engine's budgets: memory, disk space and written bytes

`4e7be89` assumed that documents have similar sizes and that deletions succeed, and its tests could not reach the code that runs at large sizes.
All figures are from single runs on a shared, busy machine.

## Memory for large documents

A 15 MiB value shared its chunk with the tiny records before it, and every cursor read, decompressed and kept whole chunks. A `_mget` of tiny documents
ran up to 800 cursors, and a merge or scan had one for each run.

| Option | Result |
|---|---|
| Only give large values their own chunk | Done, and the format is unchanged. It does not help existing tables, `_source=false` or scans |
| Charge each cursor's chunk to a semaphore | Not built. A scan holds one chunk for each run, so two scans deadlock |
| Charge in the file's `ReadAt` | Not built. Pebble has allocated the block by then, with cgo outside the Go heap |
| Store a large value's header in the index | Not built. It would be a second read path, for new tables only |
| **Read the index ourselves, and load large values on demand** | Chosen |

The cursor knows a block's size before it reads it. For a chunk above 128 KiB it reserves the stored bytes, then the decompressed bytes, and keeps only the small
records and the first 64 bytes of the last value. Every writer ends a chunk after a large value, so this works for old tables too. A small cache has these
truncated chunks. A reader that needs the value asks for it, and a weak pointer usually spares the second decompression. No reservation outlasts one call, so there is no deadlock.
The event loop and the point workers never wait for memory: they pass the job to the two scan or merge workers.

Peak resident memory in MiB of one node with `--memory-budget=512MiB`, 48 tiny documents between 48 of 15 MiB, and 32 clients:

| Request | `4e7be89`, 1 shard | Now, tables of `4e7be89` | Now, 1 shard | Now, 48 shards | With cgo, 1 and 48 shards |
|---|---|---|---|---|---|
| `_mget` of the tiny documents | 3,460 | 139 | 107 | 54 | 98, 59 |
| `_mget` of the large ones, `_source=false` | 4,475 | 106 | 236 | 109 | 218, 174 |
| `GET` of a large one | 726 | 429 | 404 | 330 | 406, 338 |
| `_mget` of two large ones | 724 | 428 | 446 | 377 | 430, 383 |
| `_search` | | 262 | 316 | 423 | 294, 404 |
| Change feed | | 190 | 166 | 275 | 169, 266 |
| `_update` of a large one | | 442 | 458 | 485 | 427, 489 |

With 100 clients, documents of 1 MiB peaked at 432, and documents of 100 KiB at 470. With cgo those were 417 and 489, and once 508. `4e7be89` read the new tables correctly.

The first version still exceeded the budget in five ways:

| Peak | Cause | Fix |
|---|---|---|
| 723, updates on 48 shards | An update is admitted by the size of its request. Its result filled the write buffers and the log's buffer | Large merges wait for both, and run before further large lookups |
| 519, updates on one shard | Several documents are allocated during one collection | The Go limit leaves 64 MiB for that, not 16 |
| 649, the feed on 48 shards | A short page's array kept the large document that had ended it | The page clears it |
| 1,067, `_mget` of 2,000 documents of 100 KiB without sources | Chunks just below the threshold, in 25 goroutines for each of 32 workers | All reads share 64 additional goroutines, and an idle view keeps no such chunk. Then 462 |
| 778, `_mget` of 200 such documents | Results of up to 4 MiB from 32 workers waited for the event loop, which charges them | A result above 512 KiB is read by the scan workers |

Some costs remained, which [the review](tests/review-of-engine-and-api-fixes.md) addresses. A large `_mget` now shares two workers with scans. With 100 clients that retry at once, nearly every `_mget` of 2,000 documents of 100 KiB is refused.
A search without a routing value loads the first hits of every shard. With 48 shards of 15 MiB documents most such searches are refused or time out, within the budget.
With replicas that lag, each shard can also hold one updated document until it commits. That case was not measured.

`BenchmarkLifecycle`, three alternating runs: a write took 6.0, 6.3 and 6.0 µs before and 6.1, 6.5 and 5.5 after; a history 81, 89 and 81 µs before and 85, 93 and 76 after.
Its peak memory rose from about 305 to 370 MiB, probably because the samples below fill the block cache during the writes.

## Garbage in bytes

The summary counts replaced documents exactly, but the plan multiplied that count by the average size. Overwriting tiny documents ten times beside 13 MB of
larger ones wrote 129 MB. The reverse was wrong too: deleting ten documents of 1 MiB among 10,000 tiny ones freed nothing.

An exact figure needs a lookup for each replaced document on every copy, or the replaced size in each log entry. Instead each run gets a sample of 64 keys, chosen by
offset in its files, so in proportion to their stored size. After each commit the sample is probed against the new runs' filters. The standard error is at most 6% of the run,
nothing is stored, and partitions without a replaced document are not sampled. The same updates now write 0.67 MB. The minimum of 256 KiB of garbage is gone too, since
a cleaning writes at most twice what it frees.

## Merges and disk space

A merge checked the space after it had taken a slot, and then slept in it. Now the scheduler admits a merge only if its estimated output fits beside the reserve and the
remaining output of the running merges. A merge that waits or has failed holds neither a slot nor its inputs. Below the reserve, writes are refused anyway and only a merge can
free space, so it may use half of what is left. A running merge ends if the space goes away. `_forcemerge` reports a lack of space instead of waiting for its timeout.

## The history test

`TestHistoryUnderRandomConfigurations` is described in [tests/README.md](../tests/README.md#the-engines-history-test). It passed 20 minutes with 334 histories, 2,526 crashes and 1,368 merges without space. Before that it found two faults:

- Pebble's syncing file does not close its file if the final sync fails. A table that met a full disk was deleted but stayed open, so **each retry of a flush or merge lost its space until a restart**.
- A closed engine stayed in memory for a minute, through a timer. Its release during a later measurement failed the memory bound.

Three mutations show that its bounds can fail: estimating garbage from the count fails the space bound, taking the larger of the two estimates fails the write bound, and
cursors that keep large chunks fail the memory bound. Its first bounds were 15 to 25 times the measured values, and were tightened for that reason.

| Fault | Test | On `4e7be89` |
|---|---|---|
| Memory | `TestLargeDocumentsAreReadWithinTheMemoryBudget`, `TestSmallRecordsBesideLargeOnesAreReadWithoutThem` | The first fails; the second needs the new options |
| Waiting merges hold the slots | `TestMergesThatLackSpaceDoNotDelayOneThatFreesIt` | Fails, with copies of 600 MiB |
| Merges ignore the reserve | `TestMergeLeavesTheDiskReserve` | Fails; it has no such option |
| Cleaning by count | `TestOverwritingSmallDocumentsDoesNotRewriteLargeOnes`, `TestDeletingFewLargeDocumentsReturnsTheirSpace` | Both fail |
| A lost manifest or catalog | `TestValidationRepairsTheManifestAndTheCatalog` | Fails |
| A failed unlink | `TestForceMergeErasesOrFailsAfterAFailedDeletion` | Fails |
| Open files after a full disk | `TestFlushToAFullDiskLeavesNoOpenFile` | Fails |

## The margin for the collector

A CI run at a load average above 100 measured 628 MiB for large updates on 48 shards, before their results were bounded per node. With that bound, 12 runs gave
456 to 485 MiB: the runtime's soft limit, the executable, and what one collection lets through. An update allocates about five copies of its document, so the margin below
the budget now holds six of the largest documents instead of four. Twelve runs that shared six cores then gave 429 to 472 MiB.
