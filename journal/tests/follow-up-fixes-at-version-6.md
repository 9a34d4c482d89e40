# The fixes after `29dccd6e`: a model-run test

It ran real processes from `c2e8a504` to `14d7a3ed`, with `a0859184` as the reference. The machine was very busy, and the loads were light.

## Finds, worst first

Each showed at least three times, and passed with `--control`.

| Script | Effect | In `a0859184` | At the last run |
|---|---|---|---|
| `refused-create-erases-document` | At a promoted standby, a resent create got 409 and emptied the stored document | No | Passes: `c02054ad` reverted the cause |
| `import-names-live-documents-as-deleted` | After 16 terms, the import of a salvaged shard named other shards' live documents, and advised deleting them | No | Passes since `8141ac8d` |
| `tail-closes-after-two-retention-raises` | The tail closed without reporting documents that only the old site still had | Yes | Passes since `6eca5649` |
| `tail-restores-removed-alias` | A second index's tail brought back an alias that the new site had removed | No | Passes since `6eca5649` |
| `election-promotes-unbuilt-node` | Losing the leader and a node together promotes copies without postings, and searches get 503 until their build ends. It shows in 5 of 7 runs | Worse | Open |
| `added-index-hands-off-to-unbuilt-node` | A second secondary index moves primaries to a node that lacks the first, with the same effect | Worse | Open |
| `short-retention-starves-replicator` | With a retention of 10 s, some of several standbys never become complete | Yes | Open, also after `a181d7c9` |

## Costs that are documented, and were confirmed

- With two racks, 16 pauses of the second rack's only node delayed 64 writes by over 100 ms, against 2 to 10 in 0.5.0. None failed or was lost.
- A mapping update that repeats an existing field waits for its whole timeout and returns `"acknowledged": false` while one shard is unavailable. So does a new field with two of three nodes down. 0.5.0 acknowledged both at once.

## Covered without a find

Each ran once.

- **Promotions that prefer postings.** 8,700 acknowledged writes, each followed by a read, under four kills and four pauses that began during a build. No read was stale, no write was lost, and `verify` passed.
- **Handoffs.** No search failed in the drain of a 0.5.0 primary beside an upgraded node that was building, at the return of a paused node, or when an index was added while the primaries ran 0.5.0.
- **Users.** Two random histories of 40 users, changed at both sites around a failover, a tail and a failback. One began with upgrades from 0.5.0. No revoked password or grant worked, no one-sided change was lost, and the sites agreed.
- **Retention.** A raised and a removed one both left the tail pending after an expiry.
- **Imports.** `changes | import`, `--keep-existing` and `--replace-existing` of plain lines gave the expected documents on 0.5.0, in a mixed cluster, and before and after the finalization. A reader that was killed or closed early moved no cursor.
- **Purged deletions.** The files of two shards, imported into indices of one and two shards, deleted exactly the purged documents.
- **Dates.** 27 formats and 48 values in both releases, by sort, `term` and `range`. Nothing that 0.5.0 found is missing. Two meanings changed: see the leads.
- **Mappings.** 749 counts and 19 scrolls were exact during 158 redefinitions. Updates of a blocked index and unchanged ones of a standby are acknowledged.

## Second reading of the changed tests

| Test | Verdict |
|---|---|
| The model of users (`a2266014`) | Stricter overall, with values that are set again and changing leaderships. It has two new exemptions: a relayed revocation of a carried-over grant, which the journal lists as a limit, and revocations that a later `admin:*` implies |
| `TestGroupIsNotAppliedWithoutAnItemThatMayBeRetried` | Weaker by design. The former `[503,503]` now needs `atomic=true`. Without it the test expects `[201,400]` |
| `TestDifferentialDateFormats` | Fewer whole formats are exempt. But the code under test now decides the exemption, through `HasFallbackFor`, so a fallback that is too lenient passes |
| `TestUnsupportedFormatsAndZonesAreRefused` | `yyyy-dd` and `yyyy'` are accepted again on purpose. Otherwise as strict |
| `TestSeparateFilesNeverReviveAPurgedDeletionSilently`, `wasDeletedIn`, `TestUpdateThatChangesNothingKeepsAVersionExternal`, the mutations of merges and users | As strict or stricter |
| `tests/standby/proxy_test.go` | `tailRequestCount` now also counts every `_bulk`, of any method, so it no longer proves that `_tail` was used |
| `BenchmarkFollowing` | Its latency now includes a file and `tail -f`, so earlier results are not comparable |
| The log's fixture, `TestFullDiskDelaysSyncUntilSpaceIsFree`, the reserves, the consumer's alias test | Adapted to new helpers and signatures |
| The reverted test of refused creates | It checked no source, so it could not show the first find. The next fix needs a test on real processes |

## Leads

- `2026-03-07 14:03:16` in the misspelled format `yyyy-MM-dd HH:MM:ss` was 14:00:16, and is now midnight. `2026` in `date||epoch_millis` was milliseconds, and is now a year. Neither was compared with OpenSearch.
- By reading, `syncset changes` never exits if its caller waits for the exit before reading a small output from a pipe.
- By reading, a forced import through a 0.5.0 process now fails at a node's crash, where 0.5.0 retried.
- Only read, not run: the example consumer's changes, restored lines and their version flags, `--keep-existing` of salvaged lines on a 0.5.0 primary, and the refusals in a `_bulk` without the controllers.
- Not tested: purged deletions beside client writes or after an operator's restore of the same key, and users at three sites.
