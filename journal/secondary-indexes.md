# Secondary indexes

**The problem.** "Scans at this depot in the last hour" and "the parcel of this order" got a 400, so a user had to keep a search cluster. [Queries within a routing value](queries.md) already had the plan, the encodings and the evaluator.
A plain search of 3,000 empty shards took 25 to 48 ms of CPU time in 12 serial rounds.

## The design

| Part | Where | What it does |
|---|---|---|
| Definition | `query/postings` | An entry of `index.indexed_fields`, identified by a hash of how its values are extracted |
| Postings of a run | `engine/storage` | One more sequence of tables for all definitions. A flush extracts them. A merge copies those whose `seq_no` it has kept, so it parses nothing |
| Postings of a write buffer | `engine` | Sorted segments in memory, which queries extend |
| Builder | `engine/storage` | Replaces a run by one with the same document tables and new postings |
| Planner and scan | `query` | Picks an entry, and reads ranges of each run with one bound for all of a node's shards |
| Fan-out | `httpapi/documents`, `node` | One read for each node, and one barrier |

A posting has the document's key, position and version. A search that uses only indexed fields therefore reads no document before the fetch of its page.

## Where it departs from the first design

| First design | Built instead | Why |
|---|---|---|
| A log entry defines an index | Each node builds what its cluster state lists. A run names the definitions that it is complete for, and a query uses a definition only if all runs of its view do | The entry was to make all copies extract the same values. A hash of the definition does that without agreement, so there is no operation, no state in the summary, and no rule for promotions, log copies, salvage or restores. A changed `ignore_above` is just another hash |
| `verify` compares the copies' postings | Each copy compares its postings with its own documents, which `verify` compares between copies | Copies have different runs, and build at different times. This also finds a bug that all copies share. A difference rebuilds the postings and does not damage the copy, because an update of the time zone database could cause it on all copies at once |
| A new kind of request for a node | An ordinary read of one shard, whose plan lists the others by number | Retries, relays, flow control, aliases, result budgets and a gateway's grants apply unchanged, and numbers cannot name another index. The addressed shard always makes progress, so without the control plane the search degrades to one read for each shard |
| The sender picks the index | Each primary plans again, and takes the best entry that it has built | Adding a better entry would otherwise turn working searches into 503s until its build ends |
| A merge of all runs in sort order | Each run by itself, newest first, cut off by the worst hit so far and by the run's lowest and highest value | A node would hold tens of thousands of cursors. Most old runs are now skipped without a read |
| Exact totals, as for a routing value | OpenSearch's default of 10,000, of which each node counts its share and an eighth more | An exact total reads every posting of a depot. If the shares fall short because the matches are uneven, the search runs again without them |

An array in the last field turns off the early end for its run: with the values 1 and 50, a document matches `time < 10` but sorts by 50.

## What failed

- **A flood of searches collapsed the cluster.** 64 closed-loop clients on 3,000 shards completed one search in 3 s, and the benchmark never ended. The probable cause is that reads waited longer than the sender's timeout of 1 s,
  so nodes executed only reads that had been repeated. Three changes together gave 68 searches a second on the same eight shared cores: reads expire after 500 ms in their queue, they have their own workers, and a process runs four searches at once. They were not measured apart.
- **The postings of write buffers were unbounded.** A document of 100 bytes with two arrays of 16 values has 256 postings. They now count toward the flush limit, and beyond the size of their documents, a query evaluates such documents directly.
- **OpenSearch 3.5.0 is no reference without an exact total.** With `track_total_hits: false` it omitted a hit of a sort by `scaled_float`, and failed with a `NullPointerException` on a `null` in `search_after`.
  The differential test compares with its exact search, and requires the same hits from ours without a total. 24 seeds of 300 searches showed no difference.
- We expected the JSON scan to dominate a write's cost. In a profile of batches on 375 shards, postings took 22% of a node's time: 9% for the extraction, 4% for the second file of each flush, and the rest for encoding, sorting and compressing.

## Tests

`TestIndexedQueriesMatchModel` compares random queries with their evaluation on every document. Seven faults were planted in turn, and each failed 3 to 8 of its 8 seeds: no check of later runs; no check of the expiry horizon; an early end despite arrays;
a merge that keeps all postings; an installed run that loses its postings; no seek to `search_after`; and a skipped range of missing values.

## Figures

[The manual](benchmarks-before-0.5.0.md#secondary-indexes) has the latencies and write rates. `benchmarks/queries` checks one value of every answer. This table is from eight cores of a machine at a load average of about 50, so only its CPU times mean much. Both stores had three nodes, 24 shards x 3 and 800,000 scans of 1 KB.
They ran one after the other, not alternately. OpenSearch 3.5.0 had 2 GiB of heap for each node, indexed only four fields, and was warmed up for 90 s before its searches, but not before its fill.

| CPU time of all processes | syncset, three runs | OpenSearch |
|---|---|---|
| A write in batches of 2,000, µs | 54, 69, 60 | 279, 342 |
| The 20 scans of an order, ms | 4.4, 5.8, 5.3 | 19.6, 19.9 |
| A depot's newest 100 scans, ms | 13, 16, 15 | 43, 47 |
| The count of a depot's scans, ms | 13, 16, 15 | 16, with its request cache |
| A histogram of a depot's last hour, ms | 8.3, 7.9, 7.2 | 41 |
| Terms of a field outside the index, for that hour, ms | 26, 32, 26 | 39 |

On 375 shards there, one pair of runs gave 51 µs for such a write without secondary indexes, and 70 with two. Charging the builder for each run's fsyncs made no difference that the noise let us see, so it was dropped.

## Cheaper postings

Two entries added 28% to the CPU time of a write. The profiles are of one node during batches of 1 KB on 375 shards, on four shared cores, and each is one run.

| Share of the node's CPU time | With a one-pass extractor | After the change | Change |
|---|---|---|---|
| Skipping members that no entry uses | 3.2% | 1.4% | Vector instructions find the brackets of a container, and count the quotes between them |
| Sorting | 2.8% | 1.4% | A radix sort, since the first eight bytes of most keys are equal |
| Encoding keys into the list | 1.7% | 1.3% | The lists are pooled |
| All work on postings | 18.0% | 15.4% | The latter includes 1.0% in merges, which the first run had not reached |

We expected that to bring the cost below 20%. It did not: with eight cores for each node, a write took 60.8, 46.2, 50.2 µs without the entries, and 68.9, 65.4, 65.9 µs with them, so the medians differ by 31%.
Writes without entries have become cheaper meanwhile, and the added time fell only from 16 to 15.7 µs. The added time on four cores was about 12 µs even before these changes. The probable rest is the second file of each flush, whose creation contends for the directory. That was not profiled.

An indexed search also read the source of each hit that was among the best so far, and sorted its hits after each of a thousand copies. It now keeps those copies' views open, and reads the final hits. That gain was not measured by itself.

## Comparison at 3,000 shards

Both stores had three nodes on the same four cores of a busy machine, their data in memory, and 20 million scans of about 150 bytes without replicas. Each was filled once, OpenSearch first, and then searched three times at 2 searches a second, after a warm-up of 45 s.
That rate overloaded OpenSearch, which had 8 GiB of heap for each node and no force merge. Our figures include idle time and merges: at 15 searches a second, an order took 48 ms and the newest scans 70 ms.

| CPU time of all processes, ms | syncset | OpenSearch 3.5 |
|---|---|---|
| The 20 scans of an order | 163, 147, 167 | 1,973, 1,598, 1,547 |
| A depot's newest 100 scans | 208, 218, 520 | 3,961, 3,288, 2,686 |
| Its newest 5,000; its count; a histogram of its last hour; terms for that hour | 1,314; 1,447; 168; 200 | Not run |

Our p99, which is the worst of 24 searches, was 37, 31, 32 ms for an order, and 71, **183**, **129** ms for the newest scans.

With 24 shards x 3 and 800,000 scans of 1 KB, alternately on those cores, a write with two entries took 39.9, 36.8, 38.4 µs, and 258, 227, 353 µs in OpenSearch, which was not warmed up. That is 6.5, 6.2 and 9.2 times as much.
OpenSearch's third run was repeated, because its data was deleted by mistake while it ran.

**Three runs with 20 million scans and three copies failed.** None finished its fill in 170 s. The benchmark repeated a whole batch of 10,000 if one item was refused, and in a smaller run the nodes refused one item for every three written.
That is the probable cause. It now repeats only the refused items.

## Twenty million scans with three copies

[The manual](benchmarks-before-0.5.0.md#secondary-indexes) has the figures with a budget of 8 GiB, where the fill ran at 302,000 writes/s and 44 µs each. The first attempt had the default of 1 GiB for each node's 3,000 copies.
Its fill slowed from 222,000 writes/s to a mean of 47,000, at 444 µs each. The processes then kept 22 cores busy for the remaining 90 s, single writes had a p99 of 0.5 s, and the searches one of 12 and 32 s.

One node with 3,000 copies and that budget showed the cause. Its heap grew to 1.1 GB against a limit of 0.93 GB, so the collector ran continuously. `requestHistory` had 517 MB of it.
It keeps a record of every recent write of each copy. [The records now take a sixth of that](bugs/request-histories-exceed-budget.md). Their size probably also explains the three fills that failed above.

The newest scans missed 100 ms only in the run directly after the fill. In a local profile, half of a node's time went to scans of runs' postings, probably to count the first 10,000 matches. That was not changed.

### With compact histories

One run of `66ad66ef` with the default budget filled at 138,000 writes/s and 101 µs each. **The searches directly after it still missed the target by far.** At 20 a second, the p99 was 2.9 s for an order, and 12.9 and then 1.6 s for the newest scans.
The processes used about 6 cores meanwhile, instead of 22, so searches probably waited for their two workers on each node. After a restart and about two minutes of merges, the newest scans had a p99 of 34 to 46 ms.

The profiles below are from four busy cores, with a descriptor limit of 20,000.

| Search | Setup | Largest cost |
|---|---|---|
| The first after a fill | 20 million scans without replicas, 3 GiB for each of three nodes | 96% of its CPU time indexes the write buffers, on one thread |
| The newest scans of the smallest depot | 10 million in three copies, 2 GiB | The default total: 1,730 seeks and 48 ms, against 379 and 21 ms with `track_total_hits: false`. The largest depot took 166 seeks |
| The newest scans with the default budget | 12 million in 3,000 copies on one node | 65% opens tables. Small write buffers had left 68,000 files, of which 2,500 could stay open. The live heap was 522 MB |

We guessed that searches wait for the slots of background jobs. In two traces, such waits took about 1% of their time.

**Another order of sources gained nothing, and was reverted** by the commit after "Search the write buffers of all copies before their runs". It searched all write buffers, then each copy's largest run until the count sufficed, and then the other runs.
In the second setup, four depots took 85, 212, 717 and 1,505 seeks instead of 166, 563, 1,094 and 1,730. But the smallest depots set the p99, and the order keeps every copy's view open.

| The newest scans, alternating restarts on the same data, ms | Before | With that order |
|---|---|---|
| p50 with 20 million scans and eight cores for each node. Merges ran during the first three runs | 62, 27, 27 | 36, 26, 24 |
| p99 | 118, 34, 36 | 71, 64, 83 |
| p99 in the third setup | 344, 328, 302 | 370, 360, 323 |

### Searches waited for the merge scheduler

We expected the cache of open tables to be too small for the memory budget. But the descriptor limit bounds it, and opening tables explained only hundreds of milliseconds. The seconds came from a mutex.
With the default budget, all 3,000 copies reach 16 small runs near the end of the fill. After each merge, the scheduler then planned all due merges again under the store's mutex, which it held for about half of the time.
A search took that mutex once for each primary, to open a view. Six of nine stack samples of a search were in that lock. The earlier traces had looked only at the slots of background jobs.

The figures are from one node with 3,000 primaries and 1 GiB, on four cores of a machine at a load average of 90 to 130. Such a node has three times the primaries and the count of one in the benchmark's cluster, and one worker instead of two.

| Change | Setup | Before | After |
|---|---|---|---|
| A table keeps its layout, 32 bytes, when its file is closed. Opening it again parses no footer or properties | CPU time of the newest scans, ms: 12 million scans in 71,508 files, no merges, alternating restarts. The next two changes are included, but have no effect without merges | 300, 309, 297 | 221, 222, 198 |
| Views have a mutex of their own | p99 of the newest scans directly after a fill of 20 million, ms: one fill each, 31 searches at 3 a second. It includes the other two changes | 5,544 | 462 |
| | p50 of those; p99 of an order | 1,445; 317 | 291; 223 |
| The scheduler skips the table sizes of runs without garbage | Its CPU time in the first 6 s after those fills, s | 3.2 | 2.4 |
| Three more goroutines index write buffers, once a search has indexed 4 MiB itself. Four cores give them two slots | The first search, ms: 900,000 buffered scans in 1,000 shards with 8 GiB, alternating fills | 979, 1,032, 954 | 743, 690, 635 |

Probing a run's filter before its key range was to save an order's cache misses. It took 52, 49, 52 ms of CPU time against 46, 43, 42, and was reverted by the commit after "Probe a run's filter of postings before its key range".
The tables' share of the descriptors stayed at an eighth, because a node exits if it cannot open a log segment.

## What remains

- The p99 of that one node still misses 100 ms. Copies keep up to 15 small runs, and the count seeks in thousands of them. With a descriptor limit of 20,000, opening and closing their files takes 40% of the node's CPU time.
- The merge scheduler still plans all due merges after each one. It could keep the plans of unchanged copies.
- The first search after a long time without one indexes all write buffers of the primaries. On one thread, it took 4.6 s on the four cores directly after the fill of 20 million, and the next 60 searches had a p99 of up to 236 ms beside the merges.
- A search costs each node a few microseconds for each run of each primary, nearly all of it cache misses. One filter or one range of values for each copy would save most of that.
- A flush could put its postings into the documents' file, which saves a creation and an fsync for each copy, and half of the files.
- The count of a rare value takes a seek for every two or three matches. A count for each value in a run's summary would spare those seeks, but needs a new format and the number of replaced documents.
- The planner has no statistics, so the order of the entries decides among unrelated ones.
