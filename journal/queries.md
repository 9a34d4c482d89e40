# Filters, sorts and aggregations within a routing value

**The problem.** A model-run trial as a new user stopped at "this parcel's scans by event time", which got a 400. The workaround was to put the time into each id. Questions about all parcels need
[secondary indexes](secondary-indexes.md), which came later and depart from [the plan](#the-plan-for-secondary-indexes) at the end. `_mapping` also stored the type `keywrod` and a change from `date` to `keyword`, which matters once types decide results.

## The design

| Package under `internal/query` | Job |
|---|---|
| `mapping` | The tree of an index's fields, the checks of new mappings, and lookup by dotted name |
| `plan` | The protobuf messages of a compiled query and of one shard's partial result |
| `fields` | Extraction of up to 64 fields in one pass with `gjson`, and the order-preserving encodings of values and keys |
| `dates` | OpenSearch's formats, date math and bucket rounding, on package `time` |
| The root | `Compile`, `Collector` and `Merger` |

Every value is a byte string in the order of its type. So `term`, `terms`, `range` and `exists` all compile to one thing, a list of byte ranges of one field, and a hit's position is one byte string.
`search_after` and a scroll's position are a bound on that string. The primary therefore has no code per type or per query kind, apart from converting a document's values.

| Decision | Rejected option, and why |
|---|---|
| The node that receives the request compiles it | Sending the JSON. Each primary would use its own clock for `now`, and its own, possibly older, mappings |
| The plan is an optional part of `ReadSearch` | A new kind of read. Every rule for a search of one routing value, such as the wait for inherited entries, would need a second case, and a forgotten one gives a stale read |
| The old parser and path stay for conjunctions of routing values and ids | One path for all searches. The history search would pay for a plan, and for a sort key per hit |
| An unmapped field gets a 400 | Matching nothing, as OpenSearch does. OpenSearch would have mapped the field from the first document, so a migrated query would silently return no hits |
| Shards return all their buckets, up to the limit | OpenSearch's best `shard_size` terms. Counts would be approximate |
| Small queries have four workers and a backlog of 256, and large ones one worker and a queue that expires | The workers of point reads or large reads. Writes wait for the former, and histories for the latter |
| One budget of work counts bytes, values, clauses and buckets | A limit on documents or a deadline. The first does not bound 1,000 clauses on an array of 65,000 values, and the second makes the answer depend on the load |
| Java patterns are translated to layouts of package `time`, and any that cannot be gets a 400 | A parser of our own for all of Java's pattern letters |

Mappings are checked only where they enter. Stored ones are parsed leniently, and a stored field without a known type may be given one.

## Figures

These are from a machine that ran other tests at a load average of 40 to 80, so only the counts are exact.

| Measurement | Result |
|---|---|
| `BenchmarkRequest`, allocations of a create, a get and a history of 10 | 2, 2 and 8, before and after, with the same bytes |
| Size of `protocol.Read`; of `protocol.Request` | 112 bytes before and after; from 160 to 168, for the pointer to a query's result |
| `BenchmarkCollector`, a term and a sort on scans of 1.5 KB | 115 µs and 62 allocations for 20 scans; 53 ms and 241 allocations for 10,000 |
| `TestDifferentialQueries` against OpenSearch 3.5.0 of conda-forge, which reports `3.5.0-SNAPSHOT` | No difference in 50 seeds of 300 searches, some with several pages, apart from the cases below that were not copied |

Nearly all of that time scans JSON. The scan cannot stop at the first match of a path, because `a.b` can also occur inside `a` later in the document.

One run of 5 s per row used three nodes and a gateway on eight shared cores, with closed-loop Python clients, one shard and scans of 2 KB. Every request succeeded.
The p99 of writes rose by more than the 1.5x that secondary indexes must meet, so repeat this open-loop on an idle machine before tuning the workers.

| Other load | One writer: p50; p99, ms | One client that sorts 20 scans: p50; p99, ms |
|---|---|---|
| None, before and after | 2.1 to 2.2; 3.6 | 0.7 to 0.8; 1.2 |
| 16 clients that sort 50,000 scans | 2.5; 9.9 | 0.8; 4.3 |
| 300 clients that sort 180 scans, 2,800 times a second | 2.8; 6.6 | 1.1; 3.6 |

A sort of 90,000 such scans took 0.58 s, and one of 130,000 was refused after the same time, because the work is counted as it is done.

## What the comparison with OpenSearch corrected

| Our guess | OpenSearch 3.5.0 | Outcome |
|---|---|---|
| `time_zone` does not affect an epoch number | It shifts it | Copied, and stated in the manual |
| `minimum_should_match: 1` without `should` matches nothing | It is ignored if the query has only `must_not` | Copied |
| `lte` with a negative epoch number includes that number | It excludes it, so a `term` never matches it | Not copied. The test writes such dates as text |
| A negative epoch number is a date in the default format | One with ten digits is refused as an invalid year | Not copied |
| The lowest of the `unsigned_long` values 0 and 3 is 0 | It sorts that document by 3 | Not copied. The test has no 0 in such a field |
| `half_float` and `scaled_float` round alike | Both round terms, but only `scaled_float` rounds the bounds of a range | Copied |

The comparison also found a bug of ours: `search_after` took an `unsigned_long` of 2^64 - 2 as 2^64 - 1, because it was compared as a float.

A histogram by second over 57 years ended the reference server, which had a heap of 1 GiB. Here the same request gets a 400 when the 65,536th bucket is added.

## The plan for secondary indexes

1. **Definition.** `index.indexed_fields` resolves each entry with `fields.Resolve` to a list of `plan.Field`. A log entry carries that list and an index id, so that every copy extracts the same values whatever mappings its node knows.
   `ignore_above` can change, so a query may use an index only if its `plan.Field` equals the index's.
2. **Postings.** The key is the index id, one `fields.AppendComponent` for each field, and then the components of the id and the routing value. The value is the document's `seq_no`. An array gives one posting for each combination.
   Above a limit the document gets one overflow posting, which every query of that index reads, so that no write is refused. A missing last field uses `AppendMissingComponent`.
3. **Writing.** The flush runs `fields.Extractor` and writes the postings as tables of the same run, so the event loop parses nothing. A query evaluates the write buffers directly, or a lazily built posting list of each frozen buffer.
   Merges drop the postings of replaced documents, and expiry, transfers, backups, `verify` and `_forcemerge` treat the tables as part of their run. A paced job adds them to older runs, and a copy reports when it is complete.
4. **Planning.** Walk the `must` conditions of the `plan.Filter`. An index is usable if its leading fields have conditions of single values, and the ranges of its last field then are the key ranges. `ListRequiredValues` intersects conditions,
   which is right only for fields with one value, so the planner must pick one condition for each field instead. The 400 in `parseFieldQuery` becomes the one that names the missing entry.
5. **Reading.** The engine drops each posting whose `seq_no` is not the document's current one, removes duplicates, and passes the documents to the same `Collector`. That evaluates the whole filter again, so no hit can contradict it.
   If the index has the order of the sort and no exact total is needed, the scan ends after the page. Counts from postings alone need a second entry point of `Collector` that takes values instead of a document.
6. **Fan-out.** One request per node carries the plan once, with a list of shards and one confirmation. The node merges its shards, which needs `Merger` to write a `plan.Partial` again, and the sources of the page are fetched afterwards, as `loadSources` does today.

The encodings of `fields` are only a wire format so far. They become a disk format in step 2, and then need fixtures. Dates that name a time zone depend on the node's time zone database, so postings of such values could differ between copies;
index only offsets, or use only the embedded database.
