# Planned handoffs without the controller majority

## Problem

The independent check (seed 191) paused all controllers while a green cluster was rebalancing, and 35 requests got 503. A handoff was a promotion: seal, then commit.
A sealed copy cannot know whether the commit happened, so it blocks, like a participant in two-phase commit. No node had failed, so this broke P5.
The simulator had exempted sealed shards from its P5 check, and had skipped the check whenever a node lacked the latest state.

That second exemption hid a second fault of the same kind. A committed change that reaches only some nodes stops a healthy shard too: the forwarder names a term that
the primary does not know, or a surplus replica deletes its copy while the primary still requires it.

## Options

| Option | Verdict |
|---|---|
| State the window as a limit of P5 | The first answer. It weakens a promise |
| Let a seal expire | Unsafe: the promotion may have committed |
| Commit the new term first, without a seal | Keeps P1 to P3, because the old primary needs its successor for every write. But it can still get writes acknowledged after the higher term has committed, against P4. It is a mutation now, and the simulator catches it |
| Commit an intent; the old primary seals itself and sends a release to the successor | Safe, but needs another message with retries, and the old primary's consent adds nothing: the successor's refusal already fences it |
| **Reserve the term, let the successor start it, record it afterwards** | Chosen. Every step only moves forward, so nobody waits for a decision |

For the partial delivery, a redirect that carries one shard's record was the first plan. A record refers to node incarnations and addresses, so mixing versions would have created states that were
never committed. Fetching the whole state is larger, but happens only without a session, after a stall of 200 ms, and from one peer at a time.

## Costs and side effects

A handoff takes two Raft entries instead of one, and no quorum round or seal round. It cannot be withdrawn: if the successor has just failed, the shard waits for an ordinary failover,
as its writes would have waited for that member's removal. A node that is cut off from the controllers only now keeps serving its clients, which moved one line in the output of `hazard_03`.

What remains is inherent in seal-then-commit: a shard whose primary the leader has declared failed, and which is sealed when the majority fails, waits for the majority.

## What the checks found

The simulator now stops the majority zero to five entries into a drain or rebalancing, loses the last states to a random subset of nodes, and requires every node to serve every shard. Restoring the seal, or
disabling the exchange, is caught as a P5 violation.

1. Seeds 1727, 2580 and 7939: a bug in the first version. The control plane refused every placement during a handoff, including the increment that voids a seal, so a shard stayed sealed.
2. Five of the first 100,000 seeds: a false P4 report. The check forbade a recorded primary to log an entry of an earlier term, and its own successor now sends it such entries before the next term is recorded. The check
   exempts appends of the reserved term, and nothing else.
3. Seeds 20999, 30806, 90402 and 5008498: only nodes without a session compared states, and the one node with the newer state still had a session to a leader without a quorum. Every node now asks, but only 8 peers per 200 ms.
4. A model-labelled review by another reader found two more. A node that had missed an index's placement knew no node to ask. And a node that fetched a state in which it was down refused requests for its own primaries.
