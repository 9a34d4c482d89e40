# Fifth test of the fixes: disks

A model-run test of `5f914ca`, and later of `f440a60`, for 33 minutes on real processes. Data directories were small tmpfs mounts. No acknowledged write was lost, and no read was wrong.

## Finds

- Fixed: [a new leader removed full members that had no replacement](../bugs/new-leader-ignores-reserved-space.md).
- Open, also in `99148f8`: [restarted controllers wait for an entry that its only holder cannot send](../bugs/stalled-controller-prevents-election.md).

## What passed

- Eight runs with full, nearly full and flapping disks, kills and index deletions, in two to four racks. Three mixed `99148f8` in, with rollbacks. Every shard regained its copies.
- 24 erasures beside a full disk, with restarts and leader changes. In the 23 that reported success, no file on any node held a deleted document.
- Ten removals of a full node's members, with pauses and restarts. The cluster was green within 0.4 s after space was freed.
- A slow disk with a leader change, a drain, a kill, a full disk, and old nodes. No slow member's removal left one rack, except under a leader of `99148f8`.
- Nine scripts of earlier bugs.

`TestLateLinksMakeNoNodeSlowWhileMostNodesAreCongested` is as strict as before (model-labelled).

## The record at `f440a60`

Three clusters took 161,580 requests and 224 faults. The record did not pass.

| Faults | Requests | Fault count | Result |
|---|---|---|---|
| All kinds | 89,278 | 96 | No violation |
| Persistent | 20,907 | 84 | No violation, but one outage of 43 s: the open find |
| Power cuts | 51,395 | 44 | The first two leads. The cluster stayed down, which caused two violations: a backup request failed, and the final scrolls did not run. Its final state is unchecked |

## Leads

None was repeated, and their causes are not established.

- `recover-cluster` refused eight times with all nodes running: "the in-sync copy on node n2 is missing", for two shards. Their index had been deleted seconds before a power cut on three nodes and the loss of all controller disks.
  It was explained later: the index was being created again, and [the refusal is right](../bugs/recovery-refuses-after-creation.md).
- After a power cut with 20,000 free bytes, a node exited three times with `replacement.tmp: no space left on device`. It had started 2 s before, and on a full disk 25 s before, so [its startup reserve](../bugs/second-start-on-full-disk-fails.md) may have been exhausted or not yet durable.
- `_forcemerge` timed out repeatedly in two erasures in which a full disk gained space. By the code, a dropped replacement pins its primary's log for 30 s. [A later run](../leads.md) confirmed that wait.
- With four of eight nodes unable to read the repository, in three of four racks, 3 of 60 restored shards began in one rack. That is [the remaining case](../bugs/restore-replacement-shares-rack.md).
- The simulation sends no disk reports, so it never removes a full member.
