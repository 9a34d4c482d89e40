# Second test of the recovery fixes

A model-run test of 33 minutes on real processes, on one busy machine. It covered the fixes for old images, outdated directories, sole voters, unlisted copies, admin retries,
promotions after `recover-cluster`, the removed node's exit status and the resumed finalization. No acknowledged write was lost, and no read was wrong.

## Finds

All three were regressions, and are fixed.

- [A crash right after a node's start stranded its shards without replicas](../bugs/crash-before-first-save-strands-shards.md).
- [A burst of administrative requests got 500](../bugs/admin-burst-gets-unknown-outcome.md).
- [The current directory counted as outdated after an image had served a new index](../bugs/current-directory-counts-as-outdated.md).

## What was tried

| Test | Result |
|---|---|
| 28 scripts of earlier bugs, without their variants | All pass |
| Random kills of one or all processes, pauses, moves, drains, replica changes, index creations and `recover-cluster` under a checked load, with 1 and 3 controllers | The first find. Three runs of 7 to 8 minutes passed |
| The same with `99148f8` mixed in, for about 4 minutes | One refused recovery, see the leads |
| One old node disk per round, mostly followed by `recover-cluster` | No shard was stranded. The command names the copies that the image lacks |
| Corrupt tables with restarts and moves, 62 rounds | Always green again |
| Additions and removals of controllers with kills and pauses, for 200 s | One outage, in which the harness stopped a controller without an acknowledged removal. A power cut right after an acknowledged one passed 10 of 10 times |
| An upgrade, a rollback, and a power cut during `finalize-upgrade`, 8 times | Only the command starts a finalization |
| Fewer replicas on full disks; a longer retention beside a paused node; removal of a running and a paused node; recovery and drain with 3,000 shards | As documented |

A kill keeps the page cache, so no test lost unsynced data. The races behind [the non-voter's commit](../bugs/promotion-commits-through-non-voter.md), [the damaged member](../bugs/damaged-member-blocks-addition.md)
and the stalled member's rack were not forced; their code was read.

## Verdicts on changed tests (model-labelled)

| Test | Verdict |
|---|---|
| `TestRunningNodeChecksLivenessBeforeEachDeletion` | The old one required the unsafe deletion. The new one is stricter, and still requires the deletion after the check |
| `TestPrimaryThatRestartsRightAfterARecoveryIsPromotedAgain` | The old refusal was needless, since the candidate had the reported position. Both unsafe promotions are still refused |
| `TestRefusedNodesFail` | Only additions. Real processes exit with 78 |
| `TestMovedNodeIsAdmittedIfItHasNotServedSinceARecovery` | The old one required admitting a leftover whose sole member could have served. `TestMovedSoleMemberIsAdmittedUntilItHasServedSinceARecovery` covers the removed case |
| The simulator's rack check | As strict. It newly accepts only a rack that a remaining copy keeps, or a copy on a replaced node. With the planner's rack rules removed, the old and the new check first fail at seed 127 |
| The simulator's retention check | The old one assumed a reset that the product does not make. The new one trusts the recovered state's pause, and still subtracts the paused time |

## Leads

- In the mixed cluster, `recover-cluster` once called two copies missing, 3 s after a change of replicas. The node may have run `99148f8`, which deletes a moved copy at once. It did not recur without that release.
- A node does not save the state that raises its format. If all controllers are lost at that moment, `status` may offer a finalization although that node cannot roll back. This was only read.
- A longer retention waits 1 s for a paused node.
- The simulator registers no saved incarnation, so it cannot find errors in the check for outdated directories.
