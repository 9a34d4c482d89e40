# Name resolution, aliases and searches: a model-run test

It ran on real processes of `b8a853ad`, and repeated each script at `8bedeebc`. The references were `a0859184` and OpenSearch 3.5. The machine was very busy, so times are only comparisons.

## Finds, worst first

Each showed at least twice, and passed with `--control`.

| Script | What happens | In `a0859184` |
|---|---|---|
| `consumer-skips-added-shards` | With a database of 0.5.0 and an alias that has moved to more shards, the example consumer silently bills 144 of 200 scans | Its consumer exits |
| `consumer-overwrites-search-copy` | A process that finishes the former index late replaces newer documents in the search cluster | Its consumer exits |
| `mapping-update-drops-fixed-parameters` | An update that omits `locale`, `copy_to` or `store` is accepted, and searches then omit stored values | No |
| `dates-vanish-after-upgrade` | Values such as `7-JAN-2026` were found by 0.5.0, and now count as missing | No |
| `refused-format-drops-secondary-indexes` | An indexed format such as `yyyy-mm-dd` disables all secondary indexes of its index, and changes of its settings, after the upgrade | No |
| `refused-item-stalls-bulk` | Without the controllers and a witness majority, a forbidden item delays the valid writes to a healthy shard by 5 s, or fails them | No |
| `stale-mappings-answer-searches` | A gateway that is cut off from the controllers counts by the former mappings for about 2 s | Yes |
| `stored-fields-rescan-mappings` | A search for one stored field took over 8 s instead of 0.2 s. `83a07856` has fixed it meanwhile | No |

## Covered without a find

These ran at `b8a853ad` only.

- **Groups beside alias moves.** 15,334 bulks, about 60% atomic, through four nodes and a gateway, during 116 moves among indices with other shard counts, required routing or no grant, with partitions and pauses. One run of 70 s.
  No group was split, no acknowledged item was missing or in a former index, no refused item was stored, and no 400 or 403 was outdated.
- **Secondary indexes.** Two runs of a rolling upgrade, a rollback, a second upgrade and the finalization, with changes of the replica count between mixed releases. The second had merged tables and a SIGKILL after each restart.
  About 1,450 searches, scrolls and aggregations on keywords, dates and numbers matched a model that writes and deletions kept changing. The only refusals were 13 documented 503s during builds. `verify` passed.
- **Values.** About 130 dates in about 60 formats, and 32 numbers in 8 types, in both releases and OpenSearch. Of the named formats, 0.5.0 refuses only `rfc3339_lenient`, as `IsKnownToVersion5` says.
- **Large requests**, with a budget of 1 GiB: 10,000 hits, 60,000 terms or histogram buckets, 8 aggregations, 1,000 terms for 1,000 routing values, 1,000 clauses, mappings of 15,000 fields, and up to 30 concurrent requests.
  None was newly refused. Histograms and mapping updates took up to 1.7 times as long. A search of 60 fields in the largest mappings took 0.12 s instead of 0.01 s.
- **The consumer** after a move to fewer shards, after `remove_index`, and after the former index's deletion, each with deletions in the new index.

## Second reading of the changed tests

| Test | Verdict |
|---|---|
| `TestAliasesNeedClusterVersion5`, `TestIndexedFieldsNeedTheFinalizedUpgrade`, `TestSearchByFieldsNeedsTheFinalizedUpgrade`, `TestStandbyNeedsClusterVersion5`, the end of `TestInvalidBlocksAreRefused`, `TestRackFlagIsAdvisedOnlyOnceNoRollbackIsPossible` | Removed with cluster version 4, so their refusals cannot occur. The last also checked the remedy "Restart them" at version 5, which is lost |
| `TestUnsupportedFormatsAndZonesAreRefused` | As strict. `yyyy'1'MM`, `yyyyMMddHHmmssSSS`, `yyyy[-MM]`, `yyyyé` and `+1` are now supported, and 8 formats and 2 zones are added. Its new `yyyy-dd` and `yyyy'` were accepted by 0.5.0: see the find |
| `TestTermsOfLargeArraysAreExact` | The same buckets, now in exactly one pass. Several passes moved to `TestTermsOfSeveralPassesAreExactOrFail`, which has only single values. So it is slightly weaker: neither has arrays, a descending key order, hits or a histogram across passes |
| `TestStoredFormatIsUnchanged` | As strict. Only the ids changed, and a new test pins the former ones |
| `TestDifferentialValues` (`74b5c74e`) | Stricter overall: 25 searches, also for refused values. It newly skips `Infinity`, and `-9223372036854775808` for every type, although the reason applies only to `unsigned_long` |
| `executeSearch`, `startServerWithGrants`, `requireReference`, `TestElectionRisks`, `TestCopiesAreComparedByThePositionAfterTheirFetch`, `TestSelectedAliasesAreSortedAndValid`, `TestRestoredUserGetsTheSharedGrantsOfTheSnapshot` | Adapted to new signatures or inputs, with the same assertions |
| `testdata/mapping_types.txt` | As strict. It expects the nested spelling, as OpenSearch prints it |

The differential test of mappings generates no `store`, `locale` or `copy_to`, so it could not show the third find.

## Leads

- OpenSearch reads `epoch_micros` and `yyyy-MM-dd HH:mm:ss || epoch_millis` (with spaces), which get a 400 in both releases. A value with the zone `SystemV/EST5` counts as missing. Each was seen once.
- Stored fields are returned as written, such as `"5"` for a `long` and values beyond `ignore_above`, in both releases. The comparison with OpenSearch gave no usable result.
- An `_mget` whose items each have their own `stored_fields` still walks the mappings for each item, by reading.
- A search of 5,000 routing values with `"size": 10000` exceeded its 8 s in both releases.
- A restore of a 0.5.0 snapshot, or a template, with a secondary index on a format that is now refused.
- The consumer reads a new index without a cursor, so by reading it misses a deletion whose tombstone is already purged there, and bills the former index's row.
- While releases are mixed, a value whose meaning changed matches or not depending on its primary's release. Not run.
- Not tested: aliases on a standby, aggregations of several passes across releases, budgets below 1 GiB for large searches, and the deadline limits of line 4 beyond stored fields.
