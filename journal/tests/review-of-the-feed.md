# Review of the feed (model-labelled)

A model that wrote none of [the feed's changes](../feed-at-scale.md) read their diffs, and followed [the manual](../../docs/change-feed.md) on a new cluster
with unusual documents, a voided scan, an erased customer and a restore.

## Faults found

The tests are in `tests/transfer`. Those of the first five rows were seen to fail before their fix.

| Fault | Fix | Test |
|---|---|---|
| A consumer that had to read a shard again after a restore got the zero cursor, but kept its rows. That cursor ignores every purge, so a deleted scan stayed billed. A simulator seed had shown this too | It continues after the first no-op, and ignores only tombstones whose effect it has. After an unfinished first pass, `last_surviving_seq_no` is -1 | `TestRereadAfterARestoreReportsPurgedDeletions`, and the table in `internal/core/feed/cursor_test.go` |
| A document that had expired before the first pass was skipped when a restore brought it back | Each shard's cursor keeps the position at which it last omitted a removed record, and an older snapshot is read again. That replaces one bound per cursor, which covered only purges, and adds about four bytes per shard | `TestResumeCursorReturnsExpiredDocumentsThatARestoreBringsBack` |
| After `purged`, the log could return a write whose tombstone was purged. A trim before the next page would then lose the deletion | A cursor reads in key order until it has passed the purge | `TestResumeCursorAfterAPurge` |
| A busy follower of more than 16 shards never got `caught_up` while another client's requests kept the process's statuses recent | The cursor has its own time | `TestBusyFollowerGetsCaughtUpBesideAnotherConsumer` |
| `syncset changes` panicked on a 410 when it read several ranges, as after any restore of more than 32 shards | A cancelled range has no response | `TestChangesCommandReportsARefusalWhileAnotherRangeWaits` |
| A very long number or key stopped the consumer for ever. The search copy rounded numbers. The erasure missed a numeric customer. Voiding did not escape the id or the routing value | Numbers stay text, long keys are hashed, and the script escapes its values | `TestDocumentedConsumersAcceptUnusualDocuments` |
| The consumer repeated for ever an `_mget` that exceeded 32 MiB | It halves the request | `TestDocumentedConsumerRefetchesLargeDocuments` |

Three more were found only by reading, and have no test of their own:

- A repair refetched all keys before it caught up, so each further purge started it again. It now catches up first.
- A discarded page kept its confirmations, so a deposed primary could have supported `caught_up`.
- Billing rows were committed before their cursor. They now commit together.

## Checked without a finding

- Skipping an unchanged shard never advances its cursor, and `caught_up` needs a confirmed read of every shard in the same request. So a lost notice or a stale status costs only time.
- Before finalization, reads carry only the flag that `4e7be89` knows, and cursors keep its format.
- The `changes` and `export` commands of `4e7be89` read all 7,500 documents of a new cluster, and the new `changes` continued from the old cursor file.

## Changed tests

| Test | Verdict |
|---|---|
| `TestScrollOfLargeDocumentsEndsPagesEarly` | Weaker: 12 MiB had become 3 MiB. It now has both sizes, before and after finalization |
| `scrollHits` | Weaker: a scroll by id could have short pages too. Now only key order can |
| The mutation that keeps cursors after a data loss | Weaker: a second patch also removed the term check. It is detected without that patch, which is gone |
| Scenario `feed_after_data_loss` | As strict for the history id. `TestCursorOfALostEntryIsRefused` has the simpler case |
| The 400 for more than 256 shards | Weaker: the limit remains until finalization, and had lost its test. It has one again |
| The simulator's consumer | As strict. Only a read that skips its confirmation is exempt from the check of `caught_up` |

The review itself changed two expectations. `TestResumeCursorAfterAPurge` no longer accepts the purged key, and `TestResumeCursorAfterARestore` expects -1 for the unsettled first pass.

## What remains

- **An unreported rollback, a second term and a trimmed log** are outside the fault model. With replicas, one old disk loses no committed entry. Without, [the guarantees](../../docs/guarantees.md)
  allow no old disk, and the acknowledged writes are lost too. Lost log segments make a copy damaged, and accepting that loss changes the history id.
- The search consumer must record a key before it sends it, and so before its cursor. If it is killed in between on a shard's first page, and stays down until a deletion of
  such a key is purged, it keeps that key, unless another shard reports `purged`.
- Before finalization, a `resume_cursor` for a reread is the zero cursor, which ignores a tombstone that is purged before the pass reaches its shard.
- A first pass before finalization records no omission, so restoring a snapshot that is older than that pass can bring back a document that the consumer skips.
- `remaining` counts an unavailable shard by its last status, or as zero.
