# A test of log copies for slow members

This model-run test aimed at [log copies for slow members](../log-copies-for-slow-members.md) on real processes. It found [three ways to end up in one rack](../log-copies-for-slow-members.md#racks), which are fixed.

## What was tried

Each cluster had six or nine nodes in three racks, one of which was down, and 18 shards with a writer each. Every acknowledged write was read back, `syncset verify` compared the copies, and a poller recorded each shard's members.
The kernel had no `netem`, so a proxy delayed the connections between the nodes. The machine was busy, so only counts are reliable.

| Test | Result |
|---|---|
| One node is slow or stalls. Then the primary, the log copy, the base copy or the leader is killed, paused, stalled, wiped or given an old disk: when the log copy is listed, 3 s later, or during a renewal. A build that renews after 4 s ran most of the trials | 58 trials, 21 of them during a renewal. None of about 518,000 acknowledged writes was lost, and no write failed |
| The primary dies beside a slow base copy, with slow rebuilds. 8 s later, all disks of the base copy's rack are lost, and the other nodes return | Before the fix, four shards had both members in that rack and stayed red. Afterwards none did, and all 18,178 writes were read back |
| Stalls during an upgrade from `537b0e6`: new controllers only, half of the nodes with a new and with an old slow node, and all nodes | No log copy before `finalize-upgrade`, seven after it, and no lost write |
| The size of the log, with a slow disk and with a hung one, and `--log-retention-size 16MiB` | At most 30 and 37 MB, and 21 MB after the rebuilds that start after a minute |
| 1,500 seeds with the faults that aim at substitution, after the fixes | No violation. 109 log copies were replaced in a shared rack |

## What remains

- Two bugs stay open: [two stalling complete copies](../bugs/both-complete-copies-stall.md), and [stalls during a renewal](../bugs/log-copy-renewal-meets-stall.md).
- The threshold for a member that is slow but does not stall grows with the network's latency. In the simulator, syncs of 100 ms got a log copy at round trips of 2 and 4 ms, but not at 10 ms. At 20 ms, syncs of 200 ms got none, and writes waited 430 ms.
  On real processes, a delay of 150 ms or syncs of 200 ms got no verdict while most nodes were short of CPU time, and writes waited 0.4 to 0.7 s. A build without that exemption substituted the delayed node.
- If the other rack's only nodes have all failed or stalled, a log copy or a rebuild goes to the primary's rack. Once a shard has two complete members in one rack, each stall of the third leaves it there, even if that one's rack has other nodes. That follows when a failed primary returns beside its replacement. The manual now states both limits.

It did not cover power loss, large shards, partitions with the new evidence of isolation, or frequent elections, each of which restarts a log copy's minute.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| `TestSlowNodeBesideALostRackKeepsThePrimariesThatOthersLackRoomFor` | Its assertions are unchanged, and it now also requires the verdict. The old delay is covered by a new test with the opposite, intended result |
| `log_copy_with_replaced_entry` | Only the rebuild starts later. The old disk, the replaced entry and the final read are unchanged |
| `log_copy_recover_cluster` | Only the order of the members differs |
| `TestLogCopiesReplaceSlowMembersUntilTheyKeepUp` | It is stricter than its script: no wait after 2 s, instead of a tenth after 15 s. Its network has almost no delay, as the script's had |
| `TestStalledNodeStaysDownWhileOtherNodesStall` | It is stricter: no readmission at all. Its first disk stays stalled, where the script's completed a sync every 2 s, so it does not check the backoff between two stalls. The deleted script still passes, with downtimes of 3.4, 5.5 and 7.2 s |
