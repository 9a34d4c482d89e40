# Wrong results and exhausted resources in the HTTP layer

A review of release `c95852f` listed requests and files that got a silently wrong result, and resources that ran out without a refusal.
Each row now has a test. The in-process tests were copied into the released source, and the process tests were run with
`SYNCSET_TEST_EXECUTABLE` set to the released binary. Every test in the two tables failed there, except the one marked.

## Wrong results

| Fault | Test |
|---|---|
| `DELETE /a,_all`; `DELETE /scans/` | `httpapi/testdata/expressions.txt`, `TestIndexDeletionIsLoggedWithTheUser` |
| `search_after` over equal ids | `TestSearchAfterReturnsEveryDocumentWithAnEqualID` |
| `preference=_shards:0` | `testdata/search_options.txt` |
| `_source.excludes` | `testdata/mappings.txt`, `TestStoredSourceMappingIsEnforcedOnReads` |
| `import` of a `_bulk` file | `TestOtherLayoutsAreRefusedAndStoreNothing` |
| The client resends before our 500 | `TestDefaultTimeoutIsBelowThatOfStockClients` |
| A pattern reveals index names | `TestPatternRevealsNoIndexName` |
| A proxy's 413; `export`'s first request | `TestImportSplitsABatchThatAProxyRefuses`, `TestExportRetriesItsFirstRequest` |
| `index.replication.type`, `PUT _mapping`, `OPTIONS /` | `testdata/mappings.txt`, `testdata/expressions.txt` |

The further faults below came from reading every accepted option beside OpenSearch's documented behaviour, and from an earlier
prototype's list. The expected answers were not checked against a running OpenSearch. All are in the same tests.

- Expressions: a misspelled exclusion (`DELETE /*,-typo`) excluded nothing. Date math, remote clusters and `/,/` matched nothing, with a 200.
  `allow_no_indices=false` ignored one empty pattern among several. Node selectors such as `data:true` selected no node.
- `filter_path`: `*` stopped at a dot within a name, so it missed every daily index. Spaces after commas were not trimmed.
- Search: the last sort clause won instead of the first. A number in `track_total_hits` was ignored. `stored_fields` in the URL dropped the
  body's `_source`. `stored_fields=*`, `preference=_only_nodes`, an empty `constant_score`, and invalid `search_type` and booleans were accepted.
- Mappings and settings: `_routing.required` under a type name, as a dotted name or inside `properties` was ignored, as were
  `dynamic: strict` and `include_defaults`. A setting given with and without `index.` took one of its values.
- `import` stored the valid lines of an indented array, and a search response or a wrapped array as one document. It dropped the routing value
  of elasticdump lines, and any field beside `_source`. Of 24 generated variants of a JSON Lines file, none is misread: 7 are
  rejected (CR line ends, an array, a code fence, a comment, NaN, Infinity, a trailing comma), and the others store what the file says.

Left as they are: field types and `index.mapping.*` limits are not enforced, `bool.filter` scores 1.0, and `human` has no effect.

### Decisions

- **Tie-breakers only on a tie.** Three sort values on every hit would differ from OpenSearch everywhere, and a released node refuses them
  during an upgrade. The search fetches one more hit instead, and adds routing and index only if that hit has the same id. With a `_routing` query
  the bound is the string adjacent to the id, which released primaries understand. Other searches send a key, which needs the finalized upgrade.
- **A grant must cover the pattern.** Dropping forbidden indices from a pattern would also hide their names, but a history over
  `scans-*` would then be silently incomplete.
- **`_source` options are refused, and enforced where they already exist.** Accepting them would suggest that the field is not on disk.
- **An oversized `_mget` is refused, not split.** A split could show part of an atomic group, and the result would exceed its limit anyway.

## Resources

| Fault | Test |
|---|---|
| Memory of searches and `_mget` | `TestResultsStayWithinTheMemoryBudget`; large writes have only the measurement below |
| The default budget ignores a cgroup | `TestDefaultMemoryBudgetRespectsCgroupLimit` (new function; the release has a constant) |
| More connections than descriptors, on either port | `TestExcessConnectionsAreRefused` |
| An oversized `_mget` frame; also an `ids` query, which was repeated for 256 shards at once | `TestReadRequestsFitTheTransport` |
| Stalled uploads | `TestStalledUploadsDoNotBlockSmallWrites` |
| SIGHUP; a closed standard error; also a full one | `TestHangupReloadsCertificates`, `TestNodeOutlivesItsStandardError` |
| Further: `pretty` on nested JSON; a long index name repeated in every `_bulk` error | `TestResponseAmplificationIsBounded` |
| Further: mappings and templates that outgrow the frame of a full state | `TestMetadataSizeIsBounded` |

The release charged a result to the budget only after all shards had answered. A size limit in each read would need a new wire format, and
a reservation for the worst case, 32 MiB per shard, would refuse nearly everything. So the forwarder charges each result as it arrives, to the same
budget. A search repeats the reads that did not fit after it has dropped its surplus hits, so a small page over large documents still succeeds.

Peak resident memory in MiB of the fullest of three nodes with a 1,024 MiB budget. These are single runs on a busy 32-core machine. The index has 6 shards and
100 documents of 1 MiB. Clients do not retry.

| Load | Receiving nodes | Release | Charge on arrival | Also: large key reads queue as scans | Also: large documents count twice |
|---|---|---|---|---|---|
| 100 clients, `match_all` | 1 | 5,128 | 874 | 885 | |
| | 3 | 2,454 | | | 978 |
| 100 clients, `_mget` of 50 | 1 | 5,710 | 2,153 | 927 | |
| | 3 | 3,488 | | | 982 |
| 60 clients, writes of 15 MiB | 3 | 1,558 | | 1,014 | 986 |
| One get of 4 MB with `pretty` | 1 | 976 | 149 | | |

Charging on arrival was not enough for `_mget`: the primaries' 32 workers each built a result. The price is refusals. Of 200 searches
through three nodes, the release answered all in 50 s; now 60 are answered and 140 get 429, in 5.5 s.

The worst case is that read load on shards that also hold 15 MiB documents. It peaked at 1,246 before the last change and at 1,018 after it,
which does not affect reads, so it can still exceed the budget. There, 147 to 194 of 200 searches timed out with 503 while they waited for a scan.

The limit on metadata is checked by the receiving node, so changes sent to several nodes at the same moment can exceed it together.

## The Go client's router

With `GET /_cluster/state/metadata` and `max_concurrent_shard_requests`, 900 of 900 routed creates, gets and searches reached their primary in each
of four runs. The client's `filter_path` needed the fix above for index names with dots. A wrong guess: a trailing slash does not make a
seed URL differ from the published address. The seed node was then never selected, and about two thirds of the requests reached their primary.

## Memory again, with the partitioned engine

One node with the default budget of 1,024 MiB and 300 documents of 1 MiB, 100 clients that search or `_mget` 20 of them, on a heavily loaded machine. The static build of a release peaked at
1,013 and 979 MiB. A build with cgo, which `go build` gives by default, peaked at **1,134**, and at 1,023 with `MALLOC_ARENA_MAX=2`. There the block cache lives in the C allocator, whose free memory the budget does not see.
Nine in ten of these requests were refused with 429 or timed out with 503.
