# Review of the control plane at 1,000 nodes

A model-labelled review of the changes in [leader-faults.md](leader-faults.md) and [failover-at-1000-nodes.md](failover-at-1000-nodes.md). It found no way in which a
standby's evidence or a timeout can cause an acknowledgement, a promotion or a read. Evidence leads only to a verdict, and seals and the compare-and-set follow as before.

## Fixed

| Fault | Fix |
|---|---|
| No simulated leader started from a standby's planner or evidence | The simulator drives `failover.Standby` with every delta, and with suspicions and probes in three of four seeds |
| An idle leader with a hung disk handed over, and was then reported as "has no leader" instead of slow. Raft steps down before it stores the new term. The test met this once in five runs | Status names the slow disk. The test now takes that path: 6 of 6 runs fail without the fix |
| Two charts of scenarios were in the repository's root | Removed and ignored |

## Checks

- The default seeds answer about 3,700 probes without a session, and take over 41 times with an overdue probe. 22,000 seeds pass.
- With the standby's crash on a deleted node restored, seed 103 fails.
- A temporary assertion in 6,000 seeds compared each takeover with a full review. The standby's planner listed the same unsettled shards as a new one, and no other shard needed a promotion, a removal or a new restore.
- All 17 checks of the model pass, as do eight mutations of seals, barriers, removals and states, and the rolling upgrade from `4e7be89`.
- A slow controller yields for five election timeouts after its last contact. Pre-votes are no contact, so it campaigns if only its log can win.

## Previews

They were reviewed before the decision to remove them, and no safety fault was found. A new attempt would have to solve two problems, both found by reading:

- A barrier's reply names the leader's version, which a preview does not give the node. A shard that cannot remove its failed member confirms every read that way, and waited for the deferred delta.
- Nodes do not pass a preview on. If the controller majority fails before the delta's release, a node that lacks it may not learn of the promotion.

## Left

- The simulator has no pre-votes and no slow verdicts of controllers. Only the tests of `core/election` and `controller` cover them.
- A leader with a hung disk and a pending entry stays a Raft leader in its own view, after its successor's election. That [caused elections](round-reading-control-plane.md), and no longer does.
