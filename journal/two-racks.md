# Two racks as an invariant

## Problem

Model-run tests found writes acknowledged in one rack beside healthy nodes of others: [after a rebuild](bugs/rebuild-lands-in-promoted-primary-rack.md), and [after a log copy failed](bugs/log-copy-replaced-in-primary-rack.md).
The guarantees also excepted a stalled member and a promoted slow copy. Five rules in the planner, the detector and the primary each protected the second rack in one case. Each judged the state before its change, and none saw the next change.

## Decision

A write needs every member, so it is enough to constrain `in_sync`. It shrinks in three places of the state machine: `retainMembers`, the release of log copies, and `dropCopy`. From cluster version 6 on, these and the first placement apply
one predicate, in `cluster/two_racks.go`. [The protocol](../docs/protocol.md#the-rack-invariant) has the rules. A refused removal behaves like one below `min_in_sync_copies`, so the existing request for a log copy ends the wait.

- **Eligibility is part of the state.** The state machine knew only that a node is alive or draining. The leader now commits `Node.is_impaired`.
- **A shard in one rack gets an optional log copy.** A log copy that was never verified is no witness, so a write need not wait for it. It catches up as a recovering copy does. The Spin model does not have this case; the simulator does.
- **Deleted:** the relocation of log copies with its timeout and backoff, `PlanRelocation`, `needsRackOfSlowNode`, `drainAwaitsBaseCopy` and `hasReceiverInRack`.
  The rules that keep a slow or full member for its rack remain, because they avoid a removal that the state machine would refuse.

| Rejected | Why |
|---|---|
| A node with a failed member is not eligible | The leader also marks working members as failed, for slowness or space. Any such change would have exempted itself |
| Draining nodes are eligible | The drain of a rack's last node would never end. A draining node takes a log copy only if no other can |
| A new `log_start` for the second rack | The base copies could not continue from that log copy |
| Rebuild in another rack at once | With two racks, each restart of a node would start rebuilds. At version 6 the log copy covers the rebuild delay. Version 5 has no such log copy, and does rebuild at once |
| Make a node impaired if one primary cannot reach it | A primary in an isolated rack would condemn all other racks, and then shrink into its own. Silent nodes are left to the rules of isolation |

## What failed

- **Eligibility by health alone.** In `TestLogCopyStaysIfItsReplacementDoesNotAnswer`, the other rack's nodes answer pings and no appends. The shard waited forever. The primary now reports such a node, and the leader marks it as impaired for eight failure timeouts.
- **Timing that report from the copy's failure.** A node that had just returned was reported at once, and the shard stayed in one rack for 4.8 s. The time now starts with the node's return.
- **A replaced node stayed impaired**, and the leader repeated a refused change instead of deleting it. Four of 2,000 seeds showed that.
- A refused removal keeps a member that only the leader cannot reach. That made [an older outage](bugs/no-log-copy-beside-member-cut-off-from-leader.md) easier to reach, so it is fixed too.

## Cost

Four nodes in two racks, eight shards of 800 KB with three copies, `--recovery-rate 150KiB`, and about 300 writes/s, on a busy machine. These are three model-run passes of each version. No write failed.

| Event | Longest write, 0.5.0 | Now | Shards in one rack, 0.5.0 | Now |
|---|---|---|---|---|
| A node is killed | 0.04 to 0.13 s | 0.06 to 0.11 s | 2 | 0 |
| A node gets SIGTERM | 0.02 to 0.09 s | 0.05 to 0.09 s | 2 | 0 |
| The second rack is killed | 0.12 to 0.15 s | 0.10 to 0.17 s | 8 | 8 |
| One of its nodes returns with an empty disk | 0.07 to 0.31 s | 0.01 to 0.03 s | Some still after 40 s | 0 after 0.26 to 0.32 s |
| That node is isolated from its peers | 0.64 to 0.66 s | **3.4 s** | 8 | 8 |

[The guarantees](../docs/guarantees.md#costs-in-availability) list the waits that were not measured. The longest is that of two racks that reach the controllers but not each other.
On the request path, the admission of a write scans the shard's followers once more. The primary evaluates the nodes only when the cluster state changes.

## Evidence

The simulator checks the invariant as P9 at every committed change, with a predicate of its own. Every 23rd seed also runs a cluster of two racks, whose faults aim at the second.
Three mutations are caught: removing a second rack's last member, releasing its log copy, and committing without its failed member.
