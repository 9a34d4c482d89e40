# Lookups beyond the memory budget

## Problem

A node is to hold 800 GB, and its newest daily index 200 million documents. Two costs jumped far below that size.

1. A copy's in-memory key filter was discarded when it could not grow, at about 80 million keys per node. A create's lookup went from 1 to about 65 us. History reads kept the old
   indices' filters in use, so the newest index would have lost its filter first.
2. Pebble reads a table's Bloom filter whole. Once those exceed the block cache, a lookup reads 120 to 540 KB. We found this only by counting the bytes read.

## Design

**In memory**, a filter without room overfills its last segment, or takes memory from filters with more bytes per probe by folding their segments in half. With four bits set per hash instead of eight,
a segment stays useful from 14 down to 2 bits per key. Keys and routing values have separate filters, since an old index needs only the latter. The false positives of the segments
add up, so once misses have cost as much as a scan, the filter is rebuilt as one segment. At twice the budget's capacity that gives 5% instead of 20%.

**On disk**, each data block's index entry has a filter of its keys and routing values, as a Pebble block property. Only level 0 keeps table filters, and a compaction's tables have at most 64 MiB. A lookup that passes
the memory filter reads one index block per level, and data blocks only where the key is. That costs 2% of the disk space, and 2.5% of the engine's write CPU in a profile.

**Roofline.** The filters get 169 MiB of the default budget: 7 bits for each of 200 million keys, at which no Bloom filter has under 3.3% false positives. At 40 to 60 us each, a lookup costs at least 3 us.

## The engine alone

    go test ./internal/engine -run '^$' -bench ParcelWorkload -benchtime 1x -timeout 1h -engine.primary -engine.writes 25000000 -engine.memory-mib 70

That is an eighth of a default node's 563 MiB, so 25 million writes stand for 200 million. All copies are primaries, and the page cache holds all data. Two to four such processes
shared nine cores of a loaded machine, so times vary by up to 2x. "Before" is 9bfc4e0, and "after" b8feabd.

| us per lookup, in the tenth that ends at | 10% | 30% | 50% | 70% | 90% | 100% | CPU us per write, with lookups |
|---|---|---|---|---|---|---|---|
| Before | 1.2, 1.1, 0.6 | 6.9, 5.4, 3.0 | 24, 19, 13 | 29, 24, 13 | 46, 38, 27 | 46, 52, 29 | 35.0, 31.4, 21.8 |
| After | 1.0, 1.5, 0.6 | 2.8, 3.0, 1.2 | 2.8, 4.3, 1.4 | 3.7, 2.8, 2.2 | 7.8, 4.9, 4.6 | 10.6, 6.5, 5.9 | 17.4, 14.1, 11.1 |
| After, 200 million writes and 563 MiB, one run | 1.6 | 2.9 | 4.9 | 5.3 | 7.3 | 14.4 | 14.1 |

Uniform reads after 200 million writes (20 GB), in us and KB read from files, one run each. Reopening with 42 MiB gives the ratio of memory to data that the primaries of an 800 GB node have,
and removes the memory filters, so those rows show the block filters by themselves.

| | Absent key | Get of a scan | Get of a state | History | Empty history |
|---|---|---|---|---|---|
| Before | 62, 5 KB | 76, 6 KB | 44, 4 KB | 91, 8 KB | 12, 0.5 KB |
| After | 11, 0.5 KB | 91, 8 KB | 68, 5 KB | 95, 12 KB | 22, 4 KB |
| After, without the rebuild as one segment | 35, 3 KB | 87, 8 KB | 56, 5 KB | 97, 13 KB | 16, 2 KB |
| After, reopened | 38, 5 KB | 66, 8 KB | 57, 5 KB | 97, 11 KB | 41, 5 KB |
| Before, reopened with 42 MiB | 158, 126 KB | 201, 129 KB | 362, 538 KB | 189, 129 KB | 142, 121 KB |
| After, reopened with 42 MiB | 67, 13 KB | 71, 17 KB | 42, 10 KB | 88, 18 KB | 57, 14 KB |

The trade: while Pebble's table filters still fitted the cache, they excluded an absent parcel faster. An empty history now depends on the memory filter, whose share follows its probes; here they were one per 16 creates.

## A whole node

One node with `--memory-budget=256MiB` and three shards, on disk, sharing four cores with `syncset bench --workload bulk --bulk-size 500 --connections 16 --parcels 2000000 --replicas 0`.
Its 50 million documents stand for 200 million. Thousands of writes per CPU-second; the versions ran side by side, and time allowed two runs.

| Millions of documents | 10 | 20 | 30 | 40 | 50 | Peak resident MiB |
|---|---|---|---|---|---|---|
| Before | 74.9, 83.1 | 21.4, 24.8 | 16.6, 16.2 | 12.7, 13.0 | 11.6, 10.4 | 235, 236 |
| **After** (53c458b) | 74.7, 74.7 | 45.4, 52.8 | 31.7, 31.9 | 17.4, 18.0 | 13.2, 15.2 | 241, 247 |
| With 8 MiB instead of 16 left for the heap's overshoot, one run | 81.0 | 49.3 | 34.1 | 18.8 | 14.9 | 259 |
| That, and the old filter answering during its rebuild (76c5381, reverted), one run | 77.1 | 60.3 | 35.7 | 18.5 | 14.2 | 282 |

The cost now rises gradually, but at the end the gain is only 30%, far less than in the engine alone. A profile at 35 million has lookups at 39%, garbage collection at 24% (4% before, when the filters' memory was free) and
compaction at 18%. We guessed that the lookups came from a copy whose filter was being rebuilt; the last row shows that this is not the whole cause. Of 100,000 requests, 4 and 2 were retried after an error, against none before.
We did not record which error. Nothing here was measured with a page cache smaller than the data.
