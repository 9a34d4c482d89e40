# Checks on real processes that had been loosened

A model that had written none of these changes restored each check, or judged it. [The simulator's](restored-simulator-checks.md) have their own entry.
All runs were on a machine with a load average of 90 to 200 on 32 cores.

## Several items for one key

The audit compared only the log positions of items that wrote something. One request in ten now has two to four items for one key, among them empty updates, and
the search for a linearization keeps each request's order. An item without an answer can apply only before the later items.

On `99148f8`, two runs of 90 s found [the reordered results](bugs/retry-reorders-bulk-items.md) three times and twice. The same run on the fixed code found nothing.
Three altered records in `TestAlteredRecordsFail` passed the old search, and `TestSearchAgreesWithPorcupine` now has such requests.
During an upgrade the clients send no empty update in a `_bulk`, because the previous releases have that bug.

## Verdicts

| Change | Verdict |
|---|---|
| `921b73d`: no `recover-cluster` in CI, and a retry with `--accept-data-loss` | Too loose: it accepted any risk on any temporary index. CI runs the scenario again, without a retry. The old check could not hold either, see below |
| `921b73d`: the feed's 413 | Restored from the start of the finalization on. Before it, a node of `4e7be89` [still answers so](bugs/large-group-blocks-feed-at-version-2.md) |
| `c53e40b`: 503 for an item of an applied group | It weakened a promise. Cluster version 4 stores such results. The endpoint test accepts that 503 no more, and the audit never did |
| `34905ae`: any version after an expiry | The old check was wrong, since writes of unknown position can take the first versions. The new one was too loose. The version may now be at most one more than the number of those writes |
| `68e4c5c`: an unanswered forced write lowers a version | Right, and limited to that write's key and version. Linearizability checks when it ran |
| `28f0204`: any stale answer after 250 ms | Too loose. These routes are documented to fall back to the process's own state, but that may now be no older than its last refresh |
| `28f0204`: a refresh before each login | Too loose: it hid the promise that an acknowledged change applies on every node. Only the gateway is still refreshed, because it is promised the change later |
| `b664c8f`: no resource fault during a start | Right for failing reads, a full disk and descriptors, after which a process may refuse to start. But `bad-disk-start` lacked descriptors, and a hung disk is no reason to exit. Both are now injected. Two runs of 200 s found nothing |
| `02cb4cb`: external versions for scans that chaos deletes | The old workload was wrong. A `create` without an answer may apply at any later time, also after the delete. The checks are unchanged, and all other scans use `create` |
| `b749a01`: the audit ignores recently failed requests in `status` | Right during the load, whose requests have timeouts from 100 ms. It also dropped the status's own health. That must now be green unless a problem is listed, and after the load no problem may remain |
| `75be653`: it ignores a silent node while any link is blocked | The old check was wrong, since that report is true. It is now accepted only for the two ends of a blocked link |
| `d7af2be`: `slow-node` continues without a verdict | Not loosened: before, it slept and looked for none. No promise bounds a verdict on pauses of 20 ms. `TestTimedSlowNodesLoseTheirRolesAndReturn` requires one |
| `846d1ba`: erasure only after the load | Restored: it must succeed under load once the cluster is healthy, and CI now runs it. The scenario takes about 40 s |
| `846d1ba`: no time limit without a majority | Already restored by `TestTimedRunKeepsPromises` |
| `1dbc0e2`: `TestBitFlipsAreRepaired` | The old check was wrong, since a short log needs no snapshot. The new one passed if any one id changed. Every damaged copy must now be replaced |
| `20beea6`: `TestLostRackIsRebuilt` waits for the rack's copies | Right. It waits for a precondition before the fault, and still requires 4 MB in each copy |
| `c0e2f06`: the Go client resends failed items | Already restored by `d4ea18e` and `c95852f`: no item may fail. The test's transport lets the client retry only broken connections to the killed node, which no server can prevent |
| `TestChangeIsAcknowledgedOnlyIfANodeHasSavedIt` accepts 503 | Too loose: "not applied" for a committed change would have passed. After a 503 the setting must now be unchanged, and the test repeats until it gets the 500 |

The endpoint test failed once because a starved node was declared down. It injects no failure and its answers assume four live nodes, so it now has a failure timeout of one minute.

Three runs at once found no healthy moment in 60 s. Each creation took 350 ms then, so one of eight statuses always listed a new index without a primary.
A first replacement suspended the clients' creations after 10 s, which would have hidden a recovery that they starve. It is undone.
The workload, the timeout and the conditions are the old ones, and each node is now polled until it meets them, instead of all nodes again after each miss.

## `recover-cluster` during the creation of an index

Without the retry, 1 of 54 recoveries failed: all nodes were killed before one had created its copy of a new index, and the command reported that copy as missing.
A node with an image from before the creation sends the same report, and if all members have such images, acknowledged writes are gone. So the question is right, and the product is unchanged.
Skipping it when other members have reported would be safe within the fault model, but would remove a warning outside it, and would not cover a shard with no copy yet.

| Scenario | Rule |
|---|---|
| `recover-cluster` | The clients create no index between a comparison of the copies and the loss of the controllers. Any risk fails the run. More than 60 recoveries passed, besides the runs of the short test |
| `recover-cluster-during-creation` | The old workload. The only accepted risk is a missing copy of an index without an acknowledged write, and all checks continue. 73 recoveries passed, of which 2 had that risk |

## Fixes that had no test

Each test was seen to fail without its fix.

| Fix | Test |
|---|---|
| `99148f8`, a canceled listing | `TestCanceledListingCommitsNoFailure`, `TestListingIsRepeatedAfterTheFailureOfADeposedCoordinator` |
| A repair catches up first | `TestRepairCatchesUpBeforeItRefetches` |
| A discarded page's confirmations | `TestDiscardedPageLosesItsConfirmations` |
| Billing rows commit with their cursor | `TestBillingConsumerCommitsItsRowsWithTheirCursor` |
| The row cache's first increment | `TestViewGetsNoRowOfNewerTables`, which runs the steps of a commit itself |
| `isRebuildUrgent` | `TestRebuildIsUrgentOnlyWhileItsShardRefusesWrites` |
| A cloned cluster's gateway | `TestGatewayOfACloneDoesNotDialTheOriginal` |

## A fuzz test that failed by chance

`FuzzReceiveFrame` failed once in CI, on a `FrameRelayedWithGrants`. The test expected the whole payload, as it did in `99148f8`, but that kind's grants precede the messages and are removed by design.
It now expects exactly the bytes after the grants, and has such a frame as a seed.
