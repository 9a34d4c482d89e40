# Log copies for slow members

## Problem

On 24 machines with one of three racks down, [the writes' p99 was over 20 s](where-the-time-goes.md#the-same-job-with-stable-handling-of-slow-nodes). Each shard had two members, and three of 16 disks stalled on and off.
[A log copy](log-copies.md) replaced only a member that made no progress for the failure timeout. Four things then went wrong together.

| Symptom | Cause |
|---|---|
| [A late member was never replaced](bugs/slow-disk-beside-lost-rack.md) | Its shard could not spare it. With all its peers in one rack, its links were no conclusive evidence either |
| Every stall cost a failure timeout again | The member was added back as soon as it had caught up, which released its log copy |
| 1,397 cancelled transfers | Each stall left the shard with one usable complete copy, and so started an urgent rebuild. The member's return cancelled it |
| [A stalled node was readmitted at once](bugs/stalled-node-flaps.md) | Any shard below its minimum overrode the backoff, even in the moment before its log copy was verified |

## Decision

No transition of the protocol changes. The Spin model already lets a primary create a log copy at any time, and replace any member with it, so it is unchanged. Only the reasons for these steps are new.
[Failure detection](../docs/failure-detection.md#slow-members-that-a-shard-needs) has the rules.

- The leader lists, in a slow node's verdict, the shards that should **substitute** a log copy for it. All policy is in `detector/substitution.go`. A primary only asks for the log copy once it waits for that member, and holds back the slow copy.
- A stall of a node that cannot be declared down is itself a verdict. The probation of slow nodes, which doubles, then decides when the member returns. The node stays up, and follows the log.
- While a log copy works, a copy on a running node counts as usable for the urgency of a rebuild. That also covers members that a primary has removed by its own timeout.
- A node that is down is readmitted early only for a shard that can get no log copy.

| Rejected | Why |
|---|---|
| Declare the node down | It would stop following the log, and nothing would measure it. Its backoff ends after at most 10 s, and each return costs a stall |
| Advance `log_start` to bound a log copy | That is a new transition, and needs proof of the base copy's position. Adding the member back once a minute uses existing ones, and costs one of its syncs |
| Replace a slow log copy by another | Writes would wait until it has all entries since `log_start`, and load would move on from node to node. The slow member returns instead |
| Rebuild at once | 13 GB for each of 375 shards, for a stall of seconds |

## What failed

- **A threshold alone.** In the capacity model, nodes that were late only because of their primaries were substituted, and handed off all of them. Their peers reached 100 primaries at four times the limit of lateness, and 128 at eight times, against 88 before.
  The delay must now occur while the node leads about as few primaries as at any time of its verdict. The model's results are then within its old limits.
- **Links as evidence beside a lost rack.** When all disks became slow 3 s after the rack's loss, two nodes got a verdict. They were compared with the last reports of the lost rack. The comparison now omits nodes that are down.
- **A drain.** The draining primary's replacement joined before the slow member, released the log copy, and left both members in one rack. The drain now waits for the member.
- **A promoted base copy** has its log copy in its own rack. The old primary, which was slow too, stayed out. It is now added back.
- **A new leader** ended all substitutions, which cost another stall.
- **Asking only while a request waits**, as for a failed member. Tests with 18 and 90 busy shards passed. With 1,100, a promoted idle shard timed out on its no-op, and was rebuilt at once in its primary's rack.
  It then needed the slow copy for its second rack, and every stall cost 0.6 s again. The primary now asks whenever that member owes it a reply.

## Evidence

These are model-run scenarios on nine processes with a rack down, 90 shards, 1,000 requests/s and 30 s of stalls of 0.2 to 3 s. `bb3a715e` and `d2d91955` ran at the same time on four cores of a busy machine, with data in memory, three times.
No run lost a write or failed a request. Latencies are those of writes, in ms.

| Stalling disks | | p99 | p99 after the first 4 s | Longest wait | Most rebuilds at once | Raft entries |
|---|---|---|---|---|---|---|
| One | Before | 369, 729, 399 | 10, 549, 4 | 1,294, 1,908, 1,300 | 5, 9, 5 | 50, 64, 46 |
| | After | 16, 61, 5 | 9, 51, 3 | 766, 677, 729 | 0 | 14, 8, 8 |
| Two in one rack | Before | 647, 631, 631 | 594, 586, 582 | 1,364, 1,374, 1,369 | 9, 12, 16 | 96, 113, 104 |
| | After | 399, 432, 399 | 274, 228, 229 | 781, 740, 679 | 0 | 42, 50, 38 |
| One in each rack | Before | 1,204, 1,204, 1,196 | 594, 500, 408 | 2,153, 2,126, 2,126 | 16, 16, 14 | 114, 94, 82 |
| | After | **1,303, 1,253, 1,212** | **1,114, 1,114, 1,106** | 1,988, 1,920, 1,981 | 0 | **142, 162, 152** |

The second disk of a rack got its verdict only after 4.7 s, because its first stall was shorter than the failure timeout. **With one disk in each rack, the result is worse.** A ninth of the shards has both complete copies on them.
The old version probably escaped by rebuilding those nearly empty shards within a stall, which it cannot do with 13 GB.

With 1,100 shards and 90 s of stalls, single runs of `28b1e27e` had a p99 of 21 ms with one disk, and of 84 ms with two in one rack. Their longest waits were 755 and 752 ms. The single node was rebuilt after the rebuild delay, and the two were not.
With two, single writes still waited 0.6 s in seven later seconds. A later test traced such waits to [the renewal](bugs/log-copy-renewal-meets-stall.md).

In 8,000 seeds that have the new faults, before the fix for idle shards, the simulator substituted 3,157 members, promoted 875 slow base copies, and added 625 back. Three mutations are caught: committing without the member before its removal, removing it before its log copy is verified, and keeping no base copy.

It has not been run on 24 machines.

## Racks

[A test](tests/log-copies-for-slow-members.md) found three ways in which both members stayed in one rack although another rack had a working node.

| Case | Change |
|---|---|
| A promoted base copy has its log copy in its own rack. With the old primary dead, that lasted for the whole rebuild, so the substitution had cost a rack | The primary asks for a replacement in another rack, by the transition that replaces a log copy on a full disk |
| The replacement of a failed member preferred a fast node in the primary's rack to a slow one in another | The rack now comes first, as it does for a slow complete member |
| An urgent rebuild weighed the rack of a stalled member like that of the primary | The racks of working members now weigh twice |

Writes wait until a relocated log copy has all entries since `log_start`. So only a shard with a complete copy on a slow node relocates, because other log copies can be hours old. The wait is bounded, and its repetition backs off.
Filling the new log copy outside the required set would avoid that wait, but would be a new transition.

## Limits

- A shard whose two complete copies are both on slow disks [still waits](bugs/both-complete-copies-stall.md) for one of them, because a log copy cannot lead.
- Each verdict needs a first stall, which delays writes. So does the first stall after the probation.
- A slow node that has since been given more primaries, and then becomes much slower, is substituted only once it stalls for the failure timeout.
- A new leader starts the minute of each log copy again.
