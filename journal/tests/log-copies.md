# A test of log copies

This is an independent, model-run test of [log copies](../log-copies.md). It used real processes, a shard of 13 MB and `--recovery-rate=64KiB`, so that no rebuild could finish.

## Finds

[One was fixed later](../bugs/cut-off-survivor-keeps-its-role.md). The six below are fixed. Each test failed without its fix, and the existing tests show the same steps without the trigger.

| Trigger | Effect | Fix | Test |
|---|---|---|---|
| Two nodes of an idle shard fail one after the other, the survivor is lost, and only the first returns | The shard stayed down, although that copy had `log_start`. `status` advised an `accept-data-loss` that would lose the log copy's writes | Recovering copies are candidates while the primary is down | `TestCopyRemovedBeforeTheLogStartContinuesFromALogCopy` |
| The survivor is lost, and the log copy's node has restarted | The advised `accept-data-loss` lost every write since the failure, although the log copy was intact | The command attaches the log copy, as `recover-cluster` does | `TestAcceptDataLossContinuesFromARestartedLogCopy` |
| The survivor restarts with more log than `--log-retention-size`, and the log copy fails later | The log was trimmed before the first state pinned it. No replacement could be filled, so writes waited for the rebuild | The log opens with the pins of the saved state | `TestLogCopyIsReplacedAfterARestartOfThePrimary` |
| The log copy's disk becomes full | Writes got 429 until the rebuild ended, which was on the same disk | The primary reports a busy log copy, and the leader replaces it if its disk is full | `TestLogCopyOnAFullDiskIsReplaced` |
| A base copy's last commit mark precedes `log_start`, and the primary has trimmed the entries up to there | A copy that was away for 3 s was rebuilt from nothing | The primary probes for `log_start` once before it gives up | The scenario `log_copy_base_behind_start` |
| The three original nodes are lost while a rebuild on the log copy's node catches up | The shard stayed down, although that node had everything | That copy replaces the log copy in its promotion | The scenario `log_copy_beside_rebuild` |

Making every recovering copy a base copy was rejected: the state cannot tell a former member from an empty copy, and a base copy blocks `remove-node` and takes a node from the log copies.
The pin of a dropped copy no longer holds the log, because a node that misses the deletion of an index would never release it. That has no test of its own.

## What held

| Case | Result |
|---|---|
| `min_in_sync_copies=3` | Two log copies. One base copy took over in 0.35 s |
| Restart of the survivor, and of both members | Writes resumed within a second |
| A corrupt log copy with a spare node; a corrupt base copy | Replaced, or passed over. No document was lost |
| Expiry, and a longer retention afterwards, then the survivor's loss | Expired documents stayed away, and `verify` passed |
| Snapshots before and after a base copy's promotion | Both restored with the right counts |
| `drain`, `remove-node`, `verify`, no replicas, a raised minimum, deletion of the index | No write was refused. The removal of a node with a base copy or a log copy was refused |
| A zone's outage, in `TestLostZoneIsNotRebuiltUntilItsNodesAreRemoved` | Passed |
| A recorded history of 71,419 requests, with feeds, groups and retries. Eleven rounds killed two nodes, and then killed, isolated or stalled the survivor, cut it off in one direction, or killed the log copy | No violation, and no round was red for more than 1.5 s after a fault |
| A second history of 58,229 requests. Nine rounds paused or cut off the survivor or the log copy | No violation. Two rounds stayed red, which is the open find |
| 40,000 seeds of the simulator, half of them with all six fixes | Passed |

An earlier history run is void: documents had been added outside the recorder, and the checker reported thousands of violations, whose printed examples concern those. Its shard was not rebuilt within 120 s, which led to the fifth find.
`TestSalvageAndRecoverClusterReadALogCopy` failed once, because it read through a node that had not registered yet. It now waits for that.

## Limits that remain

- A copy that missed writes before `log_start`, as in a zone that went down first, cannot continue: no survivor has the entries between. `accept-data-loss` then keeps the log copy for `salvage`.
- A damaged log copy is not replaced on its own node. If no other node is free, writes wait for the rebuild.
- In most runs, the rebuild was placed on the log copy's node although another was free, so one failure sets both back.
- `_forcemerge` also fails for other indices on the nodes that keep the log, and a log copy's node lets it time out instead of naming the cause.
- `wait_for_active_shards=2` does not count a log copy.
- `remove-node` calls a base copy an in-sync copy.
- The Spin model has no recovering candidates. Only the simulator covers them.

## Second reading of the changed checks

| Check | Verdict |
|---|---|
| `isStranded` | It was too lenient, because it accepted an operator where a recovering copy could continue. It now counts those copies |
| `checkDrop` | Right. A log copy may go at `min_in_sync_copies` complete members, other copies still need the target count, and base copies are protected |
| Salvage | Right. A log copy has no documents, so it is no target of an import, and a missing key in it proves no deletion |
| Recovery | Right. The log copy stands for the primary until the fetch, and `checkVerifiedMembers` checks the primary after the promotion |
| `checkForkedDrop` | Right. It exempts only a write at or before the log copy's start |
| The assertion in Spin's `merge_entries` | Right. It now also exempts base copies, but the invariants still require two disks for each acknowledged write, and `log_start` in each base copy |
