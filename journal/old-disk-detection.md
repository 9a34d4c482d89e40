# Detecting old disks

## The problem

A restarted member is promoted on the answers of two members, which tolerates one old disk. Two nodes that returned with images from 15 s earlier therefore served without the later
writes. An intact copy could only raise an alarm afterwards. Nothing outside the disks knew how far each had come, except for one rule that compared the saved incarnation of a sole member.

## The decision

Heartbeats carry a stamp, the control plane commits it, and a registration with a lower one marks the node's members. A promotion needs one unmarked witness.
[The protocol](../docs/protocol.md#old-disks) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| Where are stamps stored? | In the controllers' state and Raft snapshots only. An entry with stamps has no delta and keeps the state version | In the node records. By calculation, 1,000 busy nodes would each receive about 100 KB of records every 2 s, and save their whole state each time |
| When are they committed? | Every 2 s if any has risen, and at once when a session ends. In the leader's test, 30 busy nodes cause at most 6 entries in 10 s, and an idle cluster none, also after an election | One entry per heartbeat or per node |
| Where are marks stored? | As ranges of incarnations in the node's record. Verification, promotion and `accept-data-loss` already set a member's incarnation, so they clear the mark without new code | A flag on each copy. A registration would raise the `config_version` of all of the node's shards, and the return of the displaced directory could not tell which flags to clear |
| What identifies a displaced directory? | Its recorded stamp, and the incarnation that displaced it | Its stamp alone. The image passes that stamp as soon as it has saved a new incarnation |
| When is a log damaged? | When its recovery finds lost records. The stamp is saved before their repair | When any copy in it is damaged. In the simulator, one kept, damaged copy then hid every later image of its node |

## Rules that fail

`spec/old_disks.pml` finds a violation for each of these, and none for the chosen rules in 4.4 million states.

| Rule | Failure |
|---|---|
| Marked copies are no witnesses, or no candidates | A shard with two members and one old disk never recovers |
| The registration itself records the new incarnation | A node that stops before it has saved that incarnation is marked |
| A damaged log is compared by its position, or a start does not save its stamp | One corrupt block marks an intact disk, at the first or the second start |
| No compare-and-set | The delayed registration of an earlier process marks the disk of its successor |
| A position is reported before its sync, or a start does not sync the recovered log | A power loss marks an intact disk |

The simulator found one more. A copy that arrives as a snapshot can become a member of an idle shard without writing to the log. An earlier image of its node then had the same stamp, and was an
unmarked witness with an empty copy. So the end of a transfer now writes an empty record.

## The rule for sole members

The guess was that stamps would replace `first_outdated_incarnation` entirely. They replace its bookkeeping, but not its evidence: a directory that predates the verification of a sole member is
old even if no stamp was committed, as right after `recover-cluster`. So that incarnation is now a lower bound on the recorded stamp. The old function remains for cluster version 4, for the replay
of its Raft entries, and for a node that was already outdated at the finalization.

## What it does not cover

- Nodes never receive stamps, so `recover-cluster` keeps existing marks but cannot detect a new old disk by its log position.
- When all nodes fail almost together, the leader may remove the intact member before it notices that the primary is down. The simulator found this at once. That copy cannot prove that it is complete,
  so the shard waits, and `status` advises `accept-data-loss` on the highest copy.
- A displaced directory returns unmarked for a member that its image had not yet verified, although the image may have acknowledged writes as an unverified member. It then counts as one undetected old disk.
