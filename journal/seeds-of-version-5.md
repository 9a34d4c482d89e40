# Seeds of cluster version 5

The term lineage, the controllers' floor, time marks, log copies, disk stamps, the quarantine with one round, the scheduler and the new placement
landed within an hour. Each had passed a few thousand seeds of the simulator by itself. This model-run check ran seeds 1 to 200,000 on their combination.

## Runs

| Commit | Seeds | Failed |
|---|---|---|
| `c67c159a` | 1 to 200,000 | 37356, 47592, 108336, 114884, 160149 |
| `1453d21f` | 1 to 200,000 | None |
| `2ee0cc8c`, after further changes to log copies, drains and the scheduler | 1 to 200,000 | None |

Seed 27544 had failed at `f7700e53` with "operation 200 is acknowledged at 3:56, but committed at 0:0". It still fails there, and passes there with
only the change of `2bdafdd1`, which keeps the request ids of diverged histories apart through a second recovery.

## Bugs in the product

**A cluster recovery set and cleared old-disk marks by accident (108336).** A mark is a range of incarnations, and `recover-cluster` gives its members the placeholder incarnation 1.
So the mark of a recovered member depended on whether one of its node's ranges contained 1.

- In the seed, the saved state had the mark of a copy that had since caught up. The copy reported the primary's position, and stayed marked. One more old disk then blocked the shard.
- Reading the code showed the opposite case, which no seed had reached. After the return of a displaced directory, a range begins above 1, so the recovery cleared the mark of a copy that was behind.
  With `min_in_sync_copies` 3, two such copies could justify the promotion of a log that lacks acknowledged writes.

Now a marked member that is behind is a witness only for a candidate that reaches the recovered primary's position. A member that has the whole log, or had no mark, gets its node's saved incarnation, which no range contains.
Clearing all marks in a recovery would have been simpler, but it has the second defect.

**An acceptance of data loss could mark an intact disk (47592).** `accept-data-loss` verified a sole member under an incarnation that its node had not saved yet. At its next registration the directory counted as old,
and that marks all of the node's members, also those of other indices without replicas. The simulator had an exemption for this case.

Unless a recorded stamp proves that the node has saved its incarnation, the member now stays verified under the saved one, as after `recover-cluster`. An ordinary promotion follows at once.
The leader could instead have refused the command, but it would then fail whenever it closely follows a node's start. Before `finalize-upgrade` the command must behave as in release 0.4.0, so the exemption remains for those seeds.
A node that is already marked, and stops before it has saved its new incarnation, also needs the command again.

## Errors in the simulator

| Seed | Error | Correction |
|---|---|---|
| 37356 | A log copy's reference log came from the primary's fsynced entries. A copy that `accept-data-loss` promotes can know of committed entries that it has not fsynced, so the reference was empty, and salvage seemed to omit a write | The reference includes the unsynced entries. A new check requires every proposed `log_start` to be in the primary's log |
| 114884 | In a fork without stamps, two images predated their nodes' members, so the shard continued from an empty log. A third image had committed entries, and rightly raised an alarm, but the checker counted it as part of the new history | In that kind of fork only, a copy whose committed entries the new log lacks belongs to the earlier history |
| 160149 | The checker required a recovery to name a log copy for a write from before its `log_start`, which that copy never had | Already corrected by `9d7dcbda` |

`TestFixedBugsStayFixed` replays the five seeds, and `internal/core/cluster/old_disks_test.go` has a test for each of the three cases in the product.

## What the seeds do not show

Each kind of failure occurred once in 200,000 seeds, and the unsafe case of the marks never did. So other kinds of that frequency probably remain.

## With stripes, aliases and the new placement

Seeds 1 to 200,000 ran again at `f639517`. One failed, 115935, and **the check was wrong**. The leader dropped a recovering copy whose rack a member already had. The same entry began with a drain of that member's node,
which the leader had not applied when it planned. The check judged the remaining copies by the state after the entry. The result equals that of a drain just after the drop, and the next plan adds the rack again.

The same error applied to a replaced node, a new rack, and a disk that fills while the entry commits. Each entry now records the leader's state and the full disks that it had heard of, and the check judges every node by those.
That is stricter where a drain ends or a disk is freed meanwhile. `TestDroppedRacksAreJudgedByTheLeadersView` has both directions, and `TestFixedBugsStayFixed` replays the seed.

After the later changes to log copies, seeds 100,000 to 159,999 ran again. One failed, 154544, by an error in the simulator. After an index had been deleted, both of its members got old disks, because the limit
of one old disk covers only the shards that exist. A cluster recovery then revived the index from those, and could not know that they lacked entries. The checks now stop for a deleted shard whose reported copies are all behind, if two of them are on old disks.

## With the stability check

| Commit | Seeds | Failed |
|---|---|---|
| `88d0efec` | 1 to 80,000 | 4613, 51457, 58335, 65625, 72373 |
| `f3fa4087`, which corrects those five | 80,001 to 160,000 | 118072 |
| `f12343c6`, which corrects all six | 1 to 200,000 | None |

**A third livelock, in the product (51457, 65625, 72373).** A shard had two slow copies that were due for a rebuild, and only one node without a copy. Each cycle took 200 ms and included a complete rebuild:

1. Both verdicts count on the free node, so neither retains the shard. The first slow copy is removed and rebuilt there, and then the second is removed.
2. No node is free now, so both verdicts retain the shard, and both slow copies are added back.
3. The shard has a surplus member, and drops a fast one, which frees its node.

The surplus is now a slow member, unless another is leaving or shares a rack. No fast node becomes free, so the cycle ends after one rebuild. `TestSurplusIsTheSlowMember` fails without the change.
Scenarios with two lasting delays on six nodes did not reach the cycle, so only the three seeds test all of it.

**Three errors in the checks:**

| Seed | Error | Correction |
|---|---|---|
| 4613 | Each sync of a member that the shard needed took 190 ms, against a failure timeout of 150 ms. The member rightly failed and returned once per sync, and the check overlooked that continuing fault. We first suspected the log copy and the recovering copy on one node, which is intended | The failure of a member with an injected delay of at least the failure timeout permits two more changes, at most once per timeout and shard. With the fixes of the first two livelocks disabled, the check still fails both scenarios and seed 31787 |
| 58335 | `accept-data-loss` beside a log copy keeps the other complete copies as candidates, and the next promotion unlists them. One of them restarted later and replayed its own log, which had the writes whose loss was accepted. The checker counted it as part of the new history, and reported a violation of P2 | The candidates that this promotion unlists belong to the earlier history. One that stays listed is still checked |
| 118072 | A placement was refused, because `accept-data-loss` preceded it in the same entry. The check blamed it for the racks that the acceptance had dropped | The check skips refused placements |

`TestFixedBugsStayFixed` replays all six seeds.
