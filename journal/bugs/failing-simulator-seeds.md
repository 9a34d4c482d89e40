# Five seeds of the simulator failed

**Found by** a run of 200,000 seeds, and one of 20,000 others. The seeds replay at `83201bd`. None was reproduced on real processes.

## 40736 and 165232: a recovery trusted a stale copy

| Seed 40736 | Seed 165232 | Event |
|---|---|---|
| 1.09 s, a | 3.19 s, b | A member gets an old disk |
| 1:23 on a and b, c ends at 1:18 | 1:53 on a and b, c ends at 1:48 | Entries are committed without the recovering c |
| 1.67 s | 3.25 s | `recover-cluster` makes c a member, since it is now the second highest copy |
| 1.70 s, b | 3.40 s, a | The primary gets an old disk too |
| 2.54 s | 3.83 s | The primary and c answer a seal, and c is promoted without the entries |

**Cause.** [The recovery](restart-after-recovery.md) counted the `min_in_sync_copies` highest copies as witnesses for a promotion, because a committed entry is on that many. With one old disk it is on one fewer.

**A wrong guess** was that only the simulator was at fault. Both seeds do have two old disks at once, and no disk keeps the entries. But the stale witness outlives the first old disk:
if that one catches up before c does, a later old disk loses a write that an intact member still has. That is within the fault model, and `recovery_with_old_disk.txt` shows it. So no fault was narrowed.

**Fix.** If the lowest member ends before the next one, the recovery records that next position in it. Until it is verified, it is a witness only for a candidate that reaches the position.
The two seeds now end in a shard that waits for `accept-data-loss`, instead of a silent loss. The simulated operator's `isStranded` knows the rule.

**Not chosen.** Making that member no witness at all strands a shard whose primary merely restarts. Preferring the saved members trusts a state that can be a second old.

**Cost and limits.** Two fields per copy, at cluster version 4. If the primary gets an old disk between a recovery and that member's catch-up, the shard waits for an operator even if only unacknowledged writes differ.
Before `finalize-upgrade`, the member is no witness if it provably lacks a committed entry, and is trusted otherwise. A power cut can hide that proof.

**Tests.** That scenario and `TestStaleMemberOfARecoveryIsNoWitnessForAShorterLog`.

## 501289: a full window without a probe

A refusal arrived 360 ms late, and rewound the stream below what the follower had confirmed. The entries that were sent again filled the window, and the replies were lost.
The follower was not behind, so the primary sent no probe, and the next write would have waited for one. A primary now probes while any batch is in flight. `TestResentEntriesAreProbedAfterALostReply` fails without that.

## 184160 and 190561: the rack check was wrong

- **190561.** Members on a, b, d and e become a, b and d. The racks are 0 and 1 before and after, since b and e share one. The check ignored b, whose disk had been full over 2 s earlier and was repaired at 5.10 s.
- **184160.** At 3.09 s a late registration of c's previous disk marks the running c as replaced. The leader drops its recovering copy, which the check's own comment allows. c registers again
  earlier in the same entry, and the check looked for the mark only after it.

A remaining copy now counts unless its disk is still full, and a dropped one is exempt if its node was replaced when the leader planned. With the planner's three rack rules for
dropped copies removed, the old and the new check fail the same 53 of 5,000 seeds.

## 166847, at a later commit: a stalled member cost a rack

A shard had three started members in two racks, and an unverified one in the third, whose disk stalled. The planner waits only for a copy that can catch up, so it dropped that one as the surplus.
It now removes such a member from `in_sync` and keeps it as a recovering copy, unless its disk is full. `TestStalledMemberKeepsTheOnlyCopyOfItsRack` fails without that.

## 11416, at a later commit: the checker forgot a paused age

A retention was removed before `recover-cluster` and set again after it. The checker took that for a reset of the ages, and reported an expiry after 0.65 s. The document had aged 1.37 s under a retention, and the limit was 1 s.
The checker now continues the pause if the recovered state has it.

**Result.** Seeds 0 to 199,999 pass at `70bf793`. Any change of the simulated code gives the seeds other schedules.
