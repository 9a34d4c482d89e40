# A test of two slow copies, and of the relocation of log copies

This model-run test aimed at [the fixes of churn](../control-plane-churn.md) and at [the racks of log copies](../log-copies-for-slow-members.md#racks). It ran for about 25 minutes, on four cores of a busy machine.
Most clusters had six or nine nodes in three racks, and `strace` delayed their syncs. Each run ended with a read of every key and `verify`. None of over 169,000 acknowledged writes in 47 runs was lost.

## Finds

| Find | Evidence | Result |
|---|---|---|
| A promoted base copy kept its log copy in its own rack if the other rack had only slow nodes. The guarantees allow only a few such writes | Three shards stayed in one rack for all 30 s in two runs, and none without the second slow node or with the fix | Fixed: the rack comes first, as for a failed member. `TestLogCopyLeavesTheRackOfThePrimaryForASlowNode` |
| In the same situation, the rebuild goes to the primary's rack, and releases that log copy | 6 of 12 shards | [Fixed later](../bugs/rebuild-prefers-shared-rack.md) |
| `status` hid the drain of a slow node, and advised to drain it | That drain waited for a second slow node's `--rebuild-delay` | Fixed. `TestStatusShowsTheDrainOfASlowNode` |
| `status` said that excluded copies had made no progress for a minute, although they followed the log | Their lag was at its minimum already | Fixed. `TestExcludedCopyIsNoStalledRecovery` |

With the fix, 5,000 seeds with the faults that aim at substitution found no violation. The relocation now has a mutation, which commits without the old log copy before its removal. It took 1,350 seeds to detect.

## What held

Four shards had both replicas on nodes with syncs of 200 and 250 ms. No run had more than 17 changes of the cluster state in about a second.

| Then | Result |
|---|---|
| Two renewals of the log copies | 16 and 20 changes, and none in between. No write waited more than 0.4 s |
| A drain of the primary's node, the log copy's, or the base copy's | It ended within 30, 60 and 80 s. The last waited for the rebuild of the other slow copy, because a draining copy is dropped only from a complete shard |
| A crash of each of those nodes | No changes after the first 8 s, and no shard in one rack |

## The missing log copy

[One earlier run](recovery-and-full-disks.md) seemed to get no log copy within 25 s beside syncs of 0.9 s. A machine that is short of CPU time reproduces that, which makes it the likely cause.
The leader ignores a stall on a node whose timers are 100 ms late, and calls no node slow while most are short of CPU time. A primary then also waits three failure timeouts, which is longer than those syncs.

| Condition | Time until the log copy |
|---|---|
| No added load | 0.7 to 0.8 s, in six runs |
| 16 busy processes on the cluster's one core | 0.8 to 3.6 s, in four runs |
| 24 of them, and a pause of all nodes for 150 ms in each second | 7.7 and 13.5 s |
| The same with pauses of 250 ms | None within 25 s, in both runs |

That exemption also withheld the verdict on syncs of 200 to 330 ms in two runs whose leader logged the reason, in one of them for 150 s. Two earlier runs without that log looked the same.
One process stays short of CPU time for 30 s after its timers were 2 ms late on average, so this needs little load.

## Second reading

| Change | Verdict |
|---|---|
| `isRevivedByOldDisks` | It exempts a subset of the earlier cases. `wasRolledBack` is per node and never reset, so an old disk from before the shard existed also counts |
| The probe's lower bound | It only raises the base latency, and never above the latency before the cut. Its test fails without it, with 4,676 refusals |
| `TestSlowNodeDelaysNoOtherShard`, `TestUnequalSendersShareTheCapacity` | Stricter: they keep the old cases, with 99.5% instead of 95% of the capacity, and 25% and 98% instead of 10% and 90% |
| `TestTransferStartsOnlyOnceItHasASlotOnBothNodes`, `TestOnlyARepairKeepsHalfOfTheRateWhileWritesAreSlow` | They keep the old cases and limits, and each fails without its fix |
| The release of recovering copies from a full disk, and the wait before a second batch | By reading, they delete no needed copy. The first needs an available primary and `min_in_sync_copies` started complete members on healthy nodes, and the node still asks the primary before it deletes committed writes. The second only delays a batch |

## Not covered

Shedding under stolen CPU time, more copies than racks, network delays, and a count of the writes between a promotion and the relocation. With the fix, one poll saw that window, at intervals of 0.5 s.
