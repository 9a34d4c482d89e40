# A second reading of the last changes to checks

This is a model-run review of `ebb84f07` by a reader who wrote none of the changes. It consists of reading and of single seeds of the simulator. No real process ran.
It found no hidden product bug. Two checks are deliberately looser, in the ways described below.

## Seed 58335 (`f3fa4087`): an error of the checker

| Time in ms | Event |
|---|---|
| 3405 | The primary, copy 3, commits through 3:267 with log copy 5 |
| 3415 | The log copy's node gets an old disk, whose log ends at 3:202 |
| 4603 | The primary is down, and `accept-data-loss` continues from copy 2 and the log copy. Copy 3 is a recovering candidate |
| 4816 | Copy 2 is promoted at 3:202, which unlists copy 3 |
| 6010 | The node of copy 3 starts, and replays 3:233 to 3:267 from its own log. The old check failed here |
| 7444 | That node gets the new copy 11, which installs a snapshot |

Copy 3 appears in no later line of the trace. The code also excludes each use of it:

| Use | Why it is impossible |
|---|---|
| Serving a read | `isAssignedPrimary` requires the copy's id and the process's incarnation in the configuration |
| Answering a seal | `handleSeal` does not test whether the copy is listed, but `IsSealReplyCurrent` accepts only a member, base copy or recovering candidate, at the current `config_version` |
| Being added back | `addMember` takes only listed copies. `addRecoveringCopies` and `rebuildCopy` allocate new ids |
| A second `accept-data-loss` | It chooses among listed copies and base copies |
| `recover-cluster` | It sees the copy, but `canCatchUpFrom` compares lineages. With no newer copy left, it can choose it, and `checkRecoveredBranch` covers that |

Two controls ran with that seed. Without `recordUnlistedCandidates`, it fails as reported. With the corrected checker and without `shard.Recovering = nil` in `promoteCopy`,
it fails with the same violation of P2. So the checker still detects a candidate that stays listed. `tests/mutation` had no mutation of that line. It has one now, which the scenario `log_copy_accept_data_loss_unlists_candidates` detects.

The exemption also applies to the promotion after a cluster recovery that attaches a log copy. There it can affect only unlisted survivors of an earlier loss.

## The stability check (`1d16db4e`): looser, and justified

In seed 4613 both other nodes are slow, and the needed member fails once in about 190 ms. The bound rises from 20 changes in 2 s to at most 48 with a failure timeout of 150 ms,
and only while members with an injected delay of at least that timeout fail. A livelock of one failure and one return per timeout on such a member is therefore no longer detected.
A message delay counts even if it does not apply to the primary's node. With `88343c16` disabled, seeds 51457, 65625 and 72373 still fail, each with no exempted timeout.

Most cycles of seed 4613 create a log copy on the other slow node, and unlist it 20 to 50 ms later. That is wasted work, and not unsafe.

## The check of racks (`daa83b43`): as strict

In seed 118072 the placement is refused for its `config_version`. A refused placement drops no copy, so any lost rack has another cause.

## Three changes to tests

| Commit | Verdict |
|---|---|
| `790dcb89` | The comparison of copies must still find no difference. One request may now take `SettleTimeout` instead of 8 s, so a comparison that hangs for less than that is no longer visible. A request that starts just before the deadline can double the wait |
| `56e4aa3b` | Correct: the manual requires the URLs of nodes with users. The test's own requests use the same client, so with `-secure` they no longer reach a gateway either. Without that flag they do |
| `c992b17e` | No assertion changed |

## Product code

**A gateway cannot acknowledge an unfenced alias change (`e698dc92`).** The reasons are:

1. The leader sends a reply after the deltas that precede it, so the gateway's state includes its own change. The `alias_version` that it waits for is therefore at least that change's.
2. `fenced_state_version` only rises to a version for which `FenceIndices` has succeeded on every serving shard of that index. The controller refuses a gateway's confirmation.
3. A change in the same entry as a confirmation has a higher `alias_version` than the confirmed version.
4. An index that is being deleted is awaited until its deletion is complete.

Write blocks do not use the field: `waitForBlocks` asks the shards itself. `908fb76d` concerns the standby's users, and was not reviewed.

**`188b414c`.** Only `PlanRelocation` accepts slow nodes, and it prefers fast ones. Each attempt is bounded by four failure timeouts, and has a backoff.

**`88343c16`.** Slowness only breaks ties after departure, racks and the primary, so it cannot cost a rack. A slow primary is therefore not the surplus,
although the function's comment and [the journal](../seeds-of-version-5.md#with-the-stability-check) do not name that exception.

## Chaos on the audit's package (`ae0ae8a5`)

Each deleted check of the product has a counterpart:

| Deleted check | Counterpart |
|---|---|
| Linearizability with versions, where an incomplete search fails | `checkKeys` |
| Refused writes are invisible, one position per write, source bytes | `checkValues` |
| Statuses, `result`, `found` and `_id` | `hasDocumentedStatus`, `checkForm`, `copyResultTo` |
| Atomic groups in searches, `_mget` and feed pages | `checkGroups`, `checkFeeds` |
| The feed's order, completeness and final contents | `checkFeeds`, and its exports in `checkKeys` |
| No early expiry, and no return after one | `kindExpire` in `checkKeys` |
| Restored snapshots have the acknowledged writes | `RunSnapshotSeries` |
| At least one write was acknowledged | `checkResponses` |

The HTML drawing of a violation is gone. So is the consumer's partly written output file, which tested the consumer and not the store.
This comparison was by reading only. It did not compare how many cases each check gets in a run.
