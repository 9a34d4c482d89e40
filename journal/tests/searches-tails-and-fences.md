# A test of searches in large documents, of a tail's users, and of alias fences

A model that did not write them tested `e5e9f1c7`, `6e4ab06c`, `841b463d`, `3c6de6c6` and `4a1ee9eb`, and read the tests that they changed.

## Bugs

Each is fixed, and its test failed on real processes before the fix.

| Bug | Cause and fix | Test |
|---|---|---|
| A tail gave a revoked user back to the site that owns it | The index was promoted before its first copy of the users, so all of the other site's users counted as unsent, including its replicas of this site's. `PlanUsers` skipped those, and `PlanUserTail` now does | `TestTailDoesNotReturnAUserToTheSiteThatHasRevokedIt` |
| After a failback that was promoted before that copy, a successful tail left revoked users and passwords valid | Only the first copy took over the old site's users. Both plans now share that rule | `TestTailRevokesUsersAfterAFailbackWithoutACopyOfTheUsers` |
| A tail was silent about a user that the old site had deleted, and whose grants the new one had changed. It keeps the revoked password | The change removed every sign of replication. It now keeps `source_state_version`, and the tail logs the user, as the manual says | `TestTailLogsAUserThatOneSiteHasDeletedAndTheOtherChanged` |
| With a change of an index's aliases every 30 ms, a gateway acknowledged 91 of 200 within 2 s, and a node all | A fence took two intervals of 50 ms, and counted only if the index had not changed since. The state now records the fenced version, and the gateway acknowledges all within 0.22 s | `TestGatewayAcknowledgesAnAliasWhileOthersOfItsIndexKeepChanging` |

## What held

The faults were kills and pauses of up to 3 s, on three nodes.

| Attempt | Result |
|---|---|
| `FuzzExtractorMatchesDecoder` compares the extracted values with those of `encoding/json`, for 90 s | No difference |
| `terms` of 8 arrays of 120,000 numbers or keywords, by count and by key with `min_doc_count`, through a gateway, also under faults | The buckets and the sum of the others were exact, in 3.5 to 9 s |
| Four scrolls of 130,000 documents without a sort or by `_id`, each page at a random process, beside overwrites and faults | No document that matched throughout was missing, none was repeated, and no hit contradicted the filter |
| A rolling restart from the postings of encoding version 1 | Counts were right, or a 503 during the build. Documents that the old version had omitted were found, and `verify` passed |
| 291 swaps and 73 write blocks through a gateway, under faults that include gateways. Every fourth swap paused the node that completes its fence | None of 46,874 acknowledged writes contradicted one, and the former index's count never changed after a swap |
| Two indices with one tail of users, of which the second had no copy of its own | `TestTailsOfSeveralIndicesRestoreNoRevokedUser` passed without a change |

## Behavior that is not a wrong answer

- **Keywords above 32,766 bytes.** Two that differ only beyond that sort as equal and share a bucket. The manual says so, and OpenSearch refuses such a document.
- **A scroll omits a document that begins to match after its start.** The manual promises only those that exist throughout, and OpenSearch's scroll omits it too.
- **A scroll sorted by `_routing`** reads every matching document for each page, since postings do not cover that field. It got the documented 400 for the work limit in mid-scroll, once failovers had moved most primaries to one node.
- **The first search after a fill** indexes up to 256 MiB of write buffers on each node, on one thread. In a profile, that was 0.78 s of its 0.86 s of CPU time on one node. The search took 2.5 s, because it yields to the merges on the same four cores.

## The changed tests

| Test | Verdict |
|---|---|
| `TestOneOversizedFieldFailsNoSearch`, `TestMemoryOfSortValuesAndFieldValuesIsBounded` | Stricter: they expect the right hits, and bound the allocated bytes |
| Five rows of `TestLimitsAreRefused` | Four have equivalents. The largest array had shrunk to a quarter, so that row is back |
| `encoder_test.go` | As strict. Its malformed values do not count toward `MaxValueCount`, so they still exhaust the work |
| The script `one-document-fails-searches` | Two of its three documents no longer passed through a secondary index. `TestExpensiveDocumentFailsNoIndexedSearch` restores that |
| The script `unsorted-scroll-rereads-postings` | Stricter: 4 scans in 201 pages, instead of a third of a scan's time for each |
| `TestGatewayAcknowledgesAnAliasThatAnIndexOutsideItsGrantsHas` | As strict for a bug that never acknowledged. It allows 10 s instead of 2 s, and the script still passes with 2 s, as the other two do |
| `BenchmarkSourceCost` | Comparing an outage with both neighbors is fair. But a primary keeps a consumer's entries for 5 s, so phases of 3 s had that cost on both sides. The phase without the replicator now starts after those 5 s |

## Not covered

Network partitions, restores and expiry during scrolls; and a source that returns to disk images while a replicator runs. By reading, that replicator follows the source's older users unless the source has also lost documents.
