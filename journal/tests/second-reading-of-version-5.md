# A second reading of cluster version 5

This is a model-run review of `b955ee09`, by reading only. Nothing was built or run, so every schedule below still needs a failing test.
It covers the late fixes from the test of log copies and from the seeds of version 5, the shared backoff, and changes to existing tests.

No schedule was found in which an automatic promotion loses an acknowledged write or serves a stale read. Two were found in which `accept-data-loss` drops
the writes of an intact, live log copy. That command is outside the fault model, but the guarantees and the protocol promise that it keeps those writes.
In both, the log copy stays on its disk for `salvage`.

## Schedules that lose writes

**1. The chosen node has incarnation 1.** `attachLogCopy` sets `verified_incarnation` to `incarnationBeforeRecovery`, which is 1, to force a fetch.
That is no node's incarnation only after `recover-cluster`, which skips identifiers. Since `2e5dab6b`, `acceptDataLoss` calls it too, and skips none.

1. Node B is the cluster's first registration, so it has incarnation 1, and it never restarts. A shard is on A, B and C.
2. B is paused or cut off, and C fails. A acknowledges writes with a log copy on D.
3. A is lost, D restarts, and B returns. The status advises `accept-data-loss` on B.
4. The command makes `IsCopyVerified` true for B. `CheckPromotion` accepts it without comparing positions, so `addFetchSeals` starts no fetch.
5. B serves without every write since `log_start`. D then refuses the new term with an alarm.

The real-process test and the scenario both restart B, and the simulator's random operator never sets `log_copy_id`.
The fix needs a placeholder that cannot be a current incarnation, also in existing clusters, or a `CheckPromotion` that compares positions for an attached primary.

**2. The rebuild is on the log copy's node.** That is the usual placement. `chooseLogCopy` skips a log copy on the chosen node, and `acceptDataLoss` refuses one.

1. B and C fail. D has the log copy and the rebuild, which has installed its snapshot but is still behind.
2. A is lost, and D restarts. One unverified witness permits no fetch.
3. The status advises D, whose rebuild is the highest complete copy. The command promotes it without the log copy's later writes.
4. Even if B has returned and could fetch everything, `checkForLaterCopy` refuses B and says to promote D.

`rankLiveCopies` should rank each copy by the position that it reaches after a fetch, and the command should allow a fetch on one node, as `a68f2f9b` does for promotions.
`appendExtendedCopy` also skips that pair in `recover-cluster`, but it can use B.

## The rules that failed in the model

| Rule | Verdict |
|---|---|
| A later start; a chain of log copies | No wrong answer. When a rebuild replaces the last log copy, the same change clears `log_start` and the base copies, and the new primary has every entry. See the first limit below |
| Emptying a base copy | Not reintroduced while `log_start` is set. A released one is deleted only under the ordinary rule |
| A base copy as a witness | Not reintroduced. `HasEnoughWitnesses` counts only members, so no recovering candidate either |
| Fetching from a lower answer | Not reintroduced. The source is the highest of all replies, including those of recovering candidates |
| Adding, then promoting | Not reintroduced. `admitBaseCopy` and `startTerm` are one change |
| Trusting the state for completeness | Not reintroduced. A recovering candidate is judged by its synced position, and does not answer during an installation |

The probe at `log_start` uses the ordinary log matching. A full log copy stays required until its replacement is verified. A candidate without the earlier request history answers a retry as unknown.
`resolveMark` and `deferSoleVerification` are right as far as reading shows.

## Other limits

- After a rebuild on D has replaced the log copy, the next log copy starts later. If the disks of A and D are then both lost, B and C cannot continue from it, and the shard waits.
  A log copy and a complete copy survive, so the fault model's row on lost disks promises too much. It should require a complete copy that has the entry at `log_start`.
- An empty recovering copy now satisfies `canPromoteWithLogCopy`. If the leader takes a working primary for down, and the base copies are down, it seals the log copy although nobody can be promoted.
  That stops writes which continued before `2e5dab6b`.
- `attachLogCopy` bypasses `resolveMark`. If both nodes have a marked range that contains 1, no witness is unmarked, and the promotion after the command cannot succeed.

## The shared backoff

It reorders no writes of one key: a request's batches are still consecutive, and concurrent requests never had an order.

It is not fair. A refusal sets the shared time to the refused call's own retry time, so that call usually takes the next attempt too. Some refusals depend on the batch: its size in `IsShareExceeded`, or its merge space.
One such batch can therefore block retries that the shard would admit, until it ends or another large write completes. First attempts skip the wait, but their refusals extend it.
A waiting call can thus get 429 after one attempt. The overload timeout and the deadline bound this, and the answer is correct. Giving the next attempt to the call that has waited longest would fix it.

## Changed tests

| Change | Verdict |
|---|---|
| The 1 s waits in `salvage_test.go` | **Weaker.** The assertions are unchanged, but no longer cover a write just before a crash. An import now rejects its line as unconfirmed, without any old disk. Lazy commit marks imply that and the import's manual describes such lines, but the design's table has no such row, and the guarantees omit it. Add the row, and a test without the wait |
| The origin in `TestCreateRoleAuthorizesEachWrite` | As strict. It has the two new fields, and still must get 403 |
| `in_sync` without authentication | As strict for all other routes, because the list is still exact. It reveals readiness and one bit, whether a shard waits for this node, but no name or count. Each request scans all shards |
| `TestRemovalOfRetentionIsAcknowledgedOnceEveryShardHasCaughtUp` | As strict. Only the setup changed. It no longer covers a retention that is added later |
| `unsaved_term_linux_test.go` | As strict. The hang restores the premise that the node saved nothing of the first history. A saved floor with an unsaved term is reachable, and this test no longer covers it |
| The two mutations of `2ee0cc8c` | As strict. One patch is equivalent and now compiles. The other is unchanged, and must still cause a safety violation in its new scenario. Two other mutations keep the old scenario |
| The simulator: a log copy's start | Right. It exempts only writes at or before the start, and `3b16cd9a` adds a check |
| The simulator: an unsaved acceptance | **Wider than needed.** `hasUnsavedAcceptance` applies to a whole seed that starts unfinalized, also after its finalization. The clause in `isStranded` applies to any marked sole member in an acceptance's term. Neither disables a check for lost writes |
| The simulator: seed 114884 | Right. It applies only to forks with several old disks and no stamps, where the table expects the alarm |
| The `DiscardCount` fixtures | Stricter. They now run at the latest version and record the discard as the command does, and new cases require a kept copy without one. These fixtures no longer cover version 4 |
| The wait for registration | As strict. It waits for each node's health response, not for a shard, and every document must still be read at the first attempt |
| `resources_test.go` | It follows the new default exactly, and keeps the three original cgroup limits. **Slightly weaker:** it lost the case in which no limit can be read, and the 2 GiB boundary |
