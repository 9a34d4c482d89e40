# Test of the request and merge fixes

A model-run test of [the retry fixes](../bugs/backlog-restart-gives-early-500.md), the smaller fixes of the API, and [the merge of salvaged records](../record-merge.md), by a reader who had not written them.
It used real processes on eight cores of a busy machine, with three nodes, one controller and up to two gateways.

## Finds

| Find | Evidence | Fix | Test that fails without it |
|---|---|---|---|
| A partition of a gateway gave 500 to stored `_bulk` items long before `timeout=60s` | 928 items after 8.5 s, and 2,995 after 6 s in a second run. None after the fix, in five runs | A copy keeps as many writes of silent senders as both generations recently had, up to 65,536 and for at least 60 s. A sender is silent by time too, not only by its position in the generation | `TestLargeBatchOfASilentSenderOutlastsTheDefaultTimeout` |
| `import` left out a key's last change, and exited with 0 | A line of `syncset changes` counted as superseded by any tombstone or higher version. But versions start again after a purge, an expiry or `version_type=force`, and the check of their order saw only one input | Such a line is superseded only by a later line of the same input, or by a stored timestamp | `TestLastChangeOfAKeyIsNeverSupersededSilently` |
| An import overwrote and deleted acknowledged documents on a 0.4.0 primary, and exited with 0 | Two of two documents with timestamps, and none once the nodes were upgraded | Before `finalize-upgrade` a merged document is sent as a create. A merged deletion with a timestamp is refused while a node of the shard runs 0.4.0 | `TestImportThroughAnUpgradedGatewayKeepsTheWritesOfAPreviousPrimary` |
| A user with the role `create` got exit status 0 for a conflicting salvaged line | A line of version 1 without an origin counted as kept | It is rejected | `TestRoleCreateImportsOnlyNewDocuments` |
| [Separately salvaged copies bring back a purged deletion](../bugs/separate-salvage-revives-purged-deletion.md) | Repeated, and absent with one `salvage` command | Fixed later | `TestSeparateFilesNeverReviveAPurgedDeletionSilently` |

The first fix of the history only raised the limit. Its test then showed that the first half of a batch that spans two generations was still forgotten, because its sender counted as active.
A fixed larger limit was rejected, since many gateways that each write rarely would fill it on every shard. The fix adds one comparison per applied batch, and was not timed.

For the deletion on a 0.4.0 primary, lowering the version to 2^30 would also keep live documents, but a late write could then replace the tombstone.
The refusal reads the shard's copies when the request starts, so it does not cover a node that is rolled back and promoted during that request.

Two cases of a 500 before `timeout` remain, both where no copy of the shard kept running: 1,965 items, none stored, when the node of a shard without replicas was killed, and 3,990 stored items
in two restarts of all nodes by SIGTERM. That is [the known limit](../bugs/unknown-outcome-after-restart.md) of a history that is only in memory, and removing it needs a format.

## What held

| Attempt | Result |
|---|---|
| `depot-batches` at 30,000 and 76,000 writes/s, with five restarts of primaries by SIGKILL and SIGTERM; at 24,000 in a cluster mixed with 0.4.0 | No error, and no lost or wrong document. Restarts did not reach the limit of 1,024 writes |
| `depot-batches` with gateway partitions of 3, 8 and 5 s | 500 only in the partition of 8 s. A trace showed those calls ending at their deadline of 8 s. The first guess, a retry that waits for its probe's timer, was wrong |
| `_bulk` requests of 200 to 4,000 items, with restarts (also mixed), and after the fix with lost replies, reset connections and a paused gateway | Every item was created exactly once |
| Primaries that were paused for 3 to 8 s; six restarts under a backlog of 200 uploaders | No early 500 or 503 |
| Two salvaged files of 60,000 keys in either order, with a failover during each import and a client that writes and deletes | No client's write was replaced, and no line was left out unlisted |
| The same with 18 terms between the files | Equally safe, but all 40,000 keys that differ are listed as conflicts. The manual now says so |
| 18 spellings of numeric ids | Equal numbers gave one id, and every other line was rejected with its reason |
| The role `create` with TLS and an id prefix: 20,000 lines twice, each flag, deletions, version 0 | Nothing was replaced or deleted. A plain line under a taken id counts as kept with exit status 0, as documented, even if it differs |
| 12 erasures, with and without `flush=false`, four followed by a failover | No feed cursor, search or export on any process returned the erased text |
| Scrolls with elasticdump's user agent over documents of up to 3 MB, also with `sort`, `pretty` and `filter_path` | Every page but the last was full |

The example consumer's repeated deletions and the Java client's defaults were only read.

## Second reading of the changed tests

| Test | Verdict |
|---|---|
| `TestHistoryOfIdleCopyShrinks` | As strict. It now confirms barriers, and a new test bounds the memory without a leader |
| The two mocked consumer tests | Stricter. They now check the id and the version type of each deletion |
| `TestParcelTrackingExamples` | Weaker: the tutorial no longer ran on an empty cluster. Restored beside its replacement |
| `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` | As strict. It requires one more listed conflict, and the same final documents |
| `TestPlainImportOfARestoredIndexKeepsLaterWrites` | As strict. One silent replacement became a rejection, and an edited line covers the replacement |
| `TestEvaluate`, "salvaged after a late scan" | Stricter: a conflict instead of a replacement |
| The deleted selection tests | The model covers the rules, but nothing checked that `salvage` writes one line per history. Restored as `TestEachHistoryThatChangedAKeyHasOneLine`. The import's handling of such lines now has a test too |
| `TestMaxSeqNoProtectsOnlyLaterWrites` | Rightly deleted with its parameters. Its replacement now also requires 400 for them, which the import of 0.4.0 sends |
| `TestSalvagedDeletionReplacesOnlyAnEarlierDocument` | Weaker: it lost the routed deletion of a missing key, with and without `--keep-existing`, and the rejection of an unmarked `_deleted`. Restored as `TestSalvagedDeletionOfAMissingKeyLeavesATombstoneUnlessKeeping` |
| The simulator's salvage check | Too wide: with old disks it exempted any omitted record without a commit record. It now also requires a copy that has replaced the entry without an acceptance of data loss. Seeds 104000 to 107999 pass, which include 106667. It does not check that the write was unacknowledged |
