# `accept-data-loss` could skip the writes of a live log copy

**Found by** [a model-run reading](../tests/second-reading-of-version-5.md), which has the schedules. It is fixed, together with that reading's other findings on log copies.

**Cause.** The command forced a fetch by giving two members the placeholder incarnation 1, and compared copies by their own positions, with exceptions for a log copy's node.

**Fix.** Two rules replace those cases.

- `RankDataLossCandidates` orders every live complete copy by the position that it reaches after a fetch. The status, the command and the simulator's operator all use it.
- The operator's trust goes to the log copy, which is verified under its node's current incarnation. The complete copy is unverified, so the ordinary promotion makes it fetch.
  On the log copy's own node it waits as a recovering candidate, and an empty member holds the term meanwhile.

| Finding | Result | Test that fails without the fix |
|---|---|---|
| The chosen node has incarnation 1 | No placeholder is used | The scenario `log_copy_accept_data_loss_without_restart` |
| The chosen copy is a rebuild on the log copy's node, and other copies are refused for it | Each is ranked after its fetch | `log_copy_accept_data_loss_on_one_node`, `TestCopiesAreComparedByThePositionAfterTheirFetch` |
| A rebuild beside a base copy could not be chosen; found during the fix | The request names the copy | The same Go test |
| `recover-cluster` skipped a pair on one node | It uses that pair if no other node can continue | `log_copy_recover_cluster_on_one_node` |
| Marked ranges that contain 1 left no unmarked witness | The verification clears the log copy's mark, as it does a primary's | None of its own |
| An empty rebuild got a working log copy sealed | A log copy is sealed only after a complete copy has answered with `log_start`, and a rebuild without that entry ignores its seal. Each half alone still stopped the primary | `log_copy_not_sealed_for_empty_rebuild` |
| A later `log_start` after a rebuild | No defect. The writes between the two starts were on two disks, and that case loses both. The fault model says so | |

| Other option | Verdict |
|---|---|
| A placeholder that is no incarnation | Marks are ranges of incarnations, so any placeholder is inside or outside them by accident |
| Only verify the log copy, and keep the other copies listed | A copy that returns later with entries that the log copy lacks would diverge as a member, instead of being kept for salvage |
| Two members on one node | Every count of members assumes distinct disks |

**Cost.** A promotion beside a log copy takes one more round trip between the leader and a node. If the log copy's node restarts between `accept-data-loss` and the promotion, the operator repeats the command.

**Checks.** The simulator's seeds with log copies now stop the survivor and accept the loss, also right after a snapshot's installation. A new check requires the next history to reach the end of the named log copy.
The Spin model has empty rebuilds as candidates, and their replacement of a log copy. It does not model the operator's commands.
