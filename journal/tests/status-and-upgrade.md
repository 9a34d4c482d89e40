# A test of the status, the upgrade and the engine's port

This is a model-run test by somebody who wrote none of these changes. It ran real processes in private network namespaces, on a busy machine.

## The status

About 180 rounds applied one to three faults to 3 to 5 nodes and a gateway: one-way partitions, lost controllers, hung disks, pauses and kills. Two runs had a node and a controller of 0.4.0.
Each round read and wrote every shard through every process, and compared that with `status`, `_cluster/health` and the metrics of each.

| Find | Cause | Fix | Test, seen to fail without the fix |
|---|---|---|---|
| "3 of 3 shards still serve reads and writes" while every write timed out. It needs a hung disk and no leader, or more hung disks than a leader declares down | The classification knew only full disks, and only a leader knew of stalls | A node reports a disk that has blocked its writes for five failure timeouts. A working member on such a node stops the shard's writes | `TestStatusReportsWritesThatWaitForAHungDisk` |
| Without a leader, one broken link made shards "serve neither reads nor writes" while all requests succeeded | Requests take a relay, but the question to the primary did not | The question also goes through one node of each of three racks | `TestStatusWithoutALeaderFollowsARelay` |
| With both faults, reads were reported as refused while they succeeded | A primary with a failed member skipped the check, although a member with a hung disk confirms reads | It skips the check only if that member has not replied since | The case "one disk and a broken link" of the first test |
| Before the finalization, `status` advised `--rack` for controllers, which 0.4.0 refuses after a rollback | The remedy ignored the cluster version | It says to wait for `finalize-upgrade` | `TestRackFlagIsAdvisedOnlyOnceNoRollbackIsPossible`, which needs the new parameter and so was not run without it |
| A change of a repository's rate got 400 when a node failed during it | It verified the unchanged location | A change of the rates alone skips that | `TestChangeOfRatesNeedsNoVerification` |

The leader's flag for a stalled disk was not used for the first fix, because one slow sync sets it, and such writes succeed.
The first version of the second fix used one relay among the shard's members. With two broken links, only a node outside the shard reached the primary.

These limits remain:

- A disk is known to hang only after a write has waited for it, and a node of 0.4.0 does not report it.
- A primary that needs over 250 ms for its check counts as not answering, for a second. The first check after a link breaks in an idle cluster is such a case, because the primary must first find its relay.
- A shard whose writes wait counts as serving reads, although a read of a key with a waiting write waits too.

One round served reads without a leader while a member was meant to be paused. Every status also showed that member as answering, so it had probably been resumed. A direct repetition refused those reads.

No fault showed in these:

- In 13 clusters in which three or four of six nodes were killed, all 56 advised `accept-data-loss` commands were accepted, and one round of them left no shard without a primary.
- `remove-node` under TLS and 18 bulk clients left no write both unanswered and applied. Only the last node of a rack printed the warning.
- Six controllers in three racks elected a leader after the loss of a rack and each further restart.
- A raised rate applied to a running snapshot after the loss of a node, the leader or three nodes. Failed listings raised and cleared the problem, also for a read-only repository, and bad snapshot names did not raise it.

## Versions

No acknowledged write was lost, and no process panicked.

| Run | Result |
|---|---|
| Two ten-minute audits with partitions: upgrade from 0.4.0, rollback, upgrade and finalization. The second had one round and log copies | No violation |
| 333 switches between the two releases under load, mostly by SIGKILL, with small log segments, and then a finalization during which the leader was killed | Equal copies, and no false alarm. A process that was just rolled back logs a few dropped frames, until its peers learn of its release |
| `--convert-data` from each of the four releases, with random kills, a running snapshot, a late node, or without the full stop | All completed. Snapshots of 0.2.0 to 0.4.0 were restored afterwards |
| `recover-cluster` before and after the conversion of the nodes | It worked, except for nodes of 0.1.0 that had never reached a converted leader. They have no saved state, and `docs/upgrade.md` now says so |
| An interrupted finalization of 0.4.0, completed by a new leader beside two controllers of 0.4.0 | They kept running |
| Requests to about 45 paths of nodes and gateways that restart without a leader, and a reading of the deleted gates | No further missing nil check |

## The engine

The history test passed for five minutes under the race detector. Nodes with budgets of 64 and 96 MiB and 60 shards took documents of up to 3 MB, force merges and index deletions,
while their disks filled or hung and they were killed. No document was wrong. A node with 48 MiB took 8.4 million routing values, reported its filters as too large only once they were,
stayed below 110 MB, and withdrew the report after the index was deleted.

## Second reading of the changed tests

| Change | Verdict |
|---|---|
| `tests/audit` | Stricter. Only exemptions for versions 2 and 3 are gone |
| `tests/formats` | Stricter: a refused controller must not change its directory either |
| `tests/backup`, `tests/deployment` | The two deleted tests ran at version 2. `TestReleasesShareARepository` covers snapshots at version 4. The import into an unrelated index now expects a rejection, as the changelog says |
| `tests/upgrade` | It had lost two checks, which are restored: the refusal of a new node by an old cluster, and the change feed after a conversion. The other deleted cases needed a rolling upgrade from below version 4 |
| `health_test.go` | Right. Real processes refuse those reads too |
| `data_loss_test.go`, `operations_test.go`, `racks_test.go`, `failure_test.go` | As strict. The advice moved from the wait reasons to the status, whose tests check the exact commands |
| `options_test.go` | Weaker: nothing checked any more that `--log-retention-size 0` is refused. `TestUsageErrorsNameTheirCause` now does, and likewise for `--scrub-rate` |
| `internal/resources` | As strict. It keeps the three old cases |
| The four deleted scenarios | Their twins sufficed with two rounds. They apply again with one round, whose author has restored them |
| `commit_record_after_finalization` and its mutation | As strict. With that mutation applied by hand, `TestConflictWaitsForTheCommitRecordOfAWriteFromBeforeTheFirstReplica` fails |
