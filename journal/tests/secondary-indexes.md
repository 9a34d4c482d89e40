# A test of secondary indexes

An independent, model-run test of [the feature](../secondary-indexes.md), on real processes and after reading its code. The machine was shared, so only the counts mean much.

## Found and fixed

| Find | Cause | Fix, and its test |
|---|---|---|
| A scroll with a filter on indexed fields and no sort returned every document of the index, under the right total. With `sort: _doc`, which the clients' scan helpers send, it got a 500 | Any scroll without routing values or ids took the path that exports whole shards | Such a scroll pages in id order. `TestIndexedScrollInAnyOrderAppliesItsFilter`, and the differential test now scrolls |
| A flood of large searches through 8 gateways made all of them fail, with a 503 that blamed a shard. Small ones through 60 gateways mostly failed | Each node dropped other reads, and a search needs all nodes | [Below](#floods). `TestOverloadedNodesExecuteTheSameSearches` |
| A restore at cluster version 4 that ignored the setting, then a rollback at once and a second upgrade, left 64 copies damaged and shards unavailable | The restore installed the postings. Release 0.4.0 deleted their tables as unlisted, and the manifests still named them | A restore into an index without entries omits them. `TestRestoreKeepsPostingsOnlyForAnIndexWithDefinitions` |
| One document with over 100,000 values, or a sort value above 32 KiB, failed every search that read it | Both were limits of the search | Such a field, and a keyword that OpenSearch would refuse, are malformed and so missing. `TestOneOversizedFieldFailsNoSearch` |
| Every search read every overflowing document of its entry, so one depot's arrays used up the work of all depots | An overflow posting said nothing about its values | It has a Bloom filter of the first field's. `TestOverflowingDocumentsCostOtherValuesNoRead` |

We considered evaluating an oversized field exactly, by keeping only the values that the plan can tell apart. One document of 16 MiB can have 8 million values, which alone exceed a node's work limit, so a bound was needed anyway.
It is per field and counted before any conversion, so that postings and queries agree whatever other fields they read.

## Floods

Three nodes, 192 shards, 300,000 documents, and closed-loop clients for 15 s. Each cell is one run. A large search took 0.36 s alone, and a small one 35 ms.

| Successful searches | 128 clients, large, 8 gateways | 840 clients, small, 60 gateways |
|---|---|---|
| Reads expire in their queue, and their sender repeats them | 0, and 256 got a 503 | Not run |
| Large reads keep their place, and an overloaded node picks by the search's random rank | 35 | 103, and 1,611 got a 503 |
| Small reads too | 62 | 473 |

In the last row every refusal was a 429. Two other orders were rejected without a run on processes. That of arrival also makes nodes agree, but under overload it picks the search that is about to time out. The newest first differs between nodes, because they become free at different times.
A random rank starves some searches, so it applies only once a read has waited for 2 s. Reads with the rank of the running search are not refused, or a search of many indices would refuse itself on an idle cluster.
In a model of three nodes, 11 of a possible 150 searches succeed in the order of arrival, and at least three quarters by rank.

## Tried without a find

| What | How much |
|---|---|
| Six nodes and two gateways, with each hit, total, bucket and paged list checked while documents were overwritten, moved and deleted, also through an alias | Three runs: 49,760 searches, 3,498 complete pagings, 4.9 million writes. 115 faults: pauses, a deposed primary that wakes without controllers, kills, wipes, and lost zones with a short rebuild delay. 99 changes of the entries, 28 of `ignore_above` and 44 force merges. Then `verify`, and a restore with other entries |
| The simulator, which now reads all of a node's shards after one barrier | 15,000 seeds with 690,342 such reads. It detects four mutations of `ListReadableCopies`. It did not detect a fifth, which reads a sealed primary, in two minutes. That is probably harmless, because a successor's commits need that copy |
| OpenSearch 3.5.0 | 8 seeds each with and without secondary indexes, now with scrolls |
| Expiry | 215 counts, each between two counts of all documents |
| `_forcemerge` | No file had a deleted value afterwards, including the manifests' bounds |
| Mappings after documents, 15 odd values of the setting, templates, a standby and its promotion, the refusals at version 4 | Once each |
| 20,000 documents with 256 postings each, and 27 with 90,000 to 7 million values, at a budget of 256 MiB | No search failed, and no node exceeded 170 MiB |

In the first run, searches got the 503 of a build for about 30 s, while the entries kept changing and other tests had the same cores. The two later runs watched for that, and had no gap above 8 s.
Full disks, network partitions of real processes and grants were not tried again.

## What remained

All but the first have been [fixed since](../large-documents-in-searches.md), and [grants have been tried](search-grants.md).

- A document with more than about 500 values in an entry's first field saturates its filter. Six with 90,000 made a lookup by that entry take 0.3 s, and enough of them reach the work limit.
- One document can still [use up the work limit](../bugs/one-document-fails-searches.md) of a search that reads it, with about 16,000 dates in an unknown time zone, or with megabytes inside almost 100 nested arrays.
- One document with more than 65,535 distinct values exceeds the bucket limit of a `terms` aggregation on that field.
- An unsorted scroll [reads the postings of all matches](../bugs/unsorted-scroll-rereads-postings.md) for each page.

## Second reading

| Change | Verdict |
|---|---|
| Four of the six expected errors in `queries.txt` and `search.txt` | As strict |
| The other two, which now fail on an unmapped field | Weaker: nothing checked a sort by a mapped field without an entry. `queries.txt` has that case again |
| The differential test's shard counts and generator | As strict. Its default of 10 seeds reaches all four counts |
| The fake backend's reads without a routing value | As strict. It omits the other shards, as a node without the control plane does |

Another model-run reader judged this test's own changes.

| Change | Verdict |
|---|---|
| Two rows of `TestLimitsAreRefused` now expect success | As strict, together with the new tests. The rows alone check no result, but `TestOneOversizedFieldFailsNoSearch` checks the hits on both sides of both limits. `TestMemoryOfSortValuesAndFieldValuesIsBounded` still requires both remaining refusals |
| The overflow postings in `encoder_test.go` | As strict. They are still compared byte for byte, now with their filters, and the check that the other definition does not overflow compares a prefix. `TestOverflowingDocumentsCostOtherValuesNoRead` checks what the filters exclude |
| `indexed_read_queue.go` and `internal/node/indexed_query.go`, only read | No wrong answer or race was found. A stage never has fewer tasks than waiting reads, each read is refused or executed once, and a copy that is removed during the wait fails the read. The bound of 4 s is checked only when a worker becomes free, so a refusal can be late by one read |
