# A test of recovery beside log copies, and of full disks

This is a model-run test by a reader who had not written the changes. It ran from 09:49 to 10:50, on four cores of a busy machine, and followed the main branch from `a77748f3` to `74b8b48a`.
It had 127 runs of real processes, with over 800,000 acknowledged writes. Clients recorded each key's possible values, and most runs ended with a read of every key and `verify`.
No run lost an acknowledged write without `accept-data-loss`, and no full node deleted a copy that was needed.

## Finds

| Find | Evidence | Fix | Test that fails without it |
|---|---|---|---|
| After a recovery with data loss, a full node refused writes indefinitely. It keeps the unlisted copies from before that recovery, and the leader waited for their deletion | 20 of 24 shards still refused writes after 30 s, and none with the fix | Such copies become recovering ones, and count as freeing nothing | `TestReleaseDoesNotWaitForTheDeletionOfAKeptCopy` |
| A node that returned with a full disk released nothing, because its copies were no longer members. All of its shards stayed at two copies | 0 of 24 copies were in sync after 45 s, and 18 with the fix | A batch can have recovering copies | `TestFullNodeGivesUpItsLargestRecoveringCopies` |
| A leader change, or the outage of another member, released a second batch before the first was deleted | 8 of 24 shards lost a copy instead of 4 | A batch waits for 12 reports while the node has an unlisted copy | `TestInterruptedReleaseTakesNoSecondBatch` |
| The chosen node was lost before its fetch, and the other base copy ended before `log_start`. `status` advised another `accept-data-loss` without naming the stopped nodes that had every write | About 100 of 300 keys were then outdated | It names those nodes first | `TestStatusNamesTheStoppedCandidatesOfAPendingFetch` |
| A shard with a substituted member said that it "waits for earlier recoveries", although none ran | On real processes | It says when the rebuild starts | `TestSubstitutedShardSaysWhenItsRebuildStarts` |
| The manual still sent the operator to `salvage` after the loss of the chosen node | By reading | The manual | |

**A wrong first fix.** The 12 reports were first counted from when the disk filled. They passed during another member's outage, in which the node deletes nothing. They now count only while a batch is possible.

## What held

| Subject | Method | Runs |
|---|---|---|
| A cut-off survivor | A firewall isolated it just after a rebuild had installed its snapshot, with and without writes. Writes resumed after 1.6 to 3.3 s | 6, and 5 in other states |
| The chosen node's loss | Its disk hung during `accept-data-loss`, or was slow during `recover-cluster`. Then it crashed or lost its disk, the survivor returned, or the log copy or the leader restarted | 25 |
| Log copies for slow members | Both commands, `salvage`, `_forcemerge` with a search of every file, expiry and purges, beside a lost rack | 23 |
| The same under random operations | Drains, snapshots and restores, old disks, full stops and recoveries, also with `min_in_sync_copies: 3` | 15 of 3 minutes |
| A release from a full disk | A leader change, restart, second failure, old or empty disk, or recovery during it. Then random faults on 3 to 6 nodes | 26 and 11 |
| Diverged copies on a full disk | The release unlisted them. They stayed, `status` named them, and an import restored all 40 lost writes | 2 |
| Reused segments and wider merges | About 600 crashes with documents of 600 KB, expiry and purges, on tmpfs and ext4, also alternating with release 0.4.0 | 9 |

After a second `accept-data-loss`, `salvage` and `import` restored every write except those of the last 250 ms, which they listed as unconfirmed.

**A wrong guess.** Replaced values stayed in the logs for minutes during a crash loop, which looked like the old ends of segments. They belonged to obsolete log copies, whose deletion each crash postponed. In three runs they were gone after 20 s without a crash.

**The 500 of [the earlier test](recovery.md) was not reproduced.** In 378 stalls of 0.5 to 3 s beside a log copy, 151 of them at `b58cb7e1`, each write with a timeout of 30 s succeeded within 0.1 s after the last process had resumed.
Writes with a timeout of 1 s did get that 500 in those runs. That fits the documented cause, but does not prove it.

**One later run is unexplained.** Of five more runs at `546c9d6e`, one reported a failure, and its log was deleted before it was read. Its duration matches a wait of 25 s for a log copy beside a member whose syncs took 0.9 s,
after which the script stops without reading the keys. Three repetitions of that setup got the log copy within 1 s. [A later test](control-plane-churn.md#the-missing-log-copy) reproduced the wait on a machine that was short of CPU time.

## Second reading

| Changed test | Verdict |
|---|---|
| `isRevivedByOldDisks` | The author is right: seed 154544 gives both members old disks after the deletion. But the exemption covered any two outdated copies. **It now requires two old disks** |
| `checkDroppedRacks` | Right. It still fails at once if the planner ignores racks in its choice of a surplus member |
| `TestFullMemberIsRemovedOnlyIfOtherDisksHaveSpace` | As strict for the new decision. It fails if a member leaves at once, or although the others lack space |
| The two tests of reservations | As strict. Both fail without the reservation, and the second without the repair's wait for disk reports. Neither version notices if the removal does not wait for them |
| The two tests of kept copies | As strict, but none covered a damaged copy without a position. **One does now** |
| `recoverWithLogCopy` | Stricter. Its test fails if the promotion keeps the candidates |
| The tests that replaced the scripts of the full zone and the reused segment | As strict. Both scripts also pass. The tests of the zone run only among the long ones, as root |
| The tests of `eb5e4e4e` | They only add assertions |

## Not covered

Power cuts on real processes, TLS, gateways, and copies of more than 20 MB. With a failure timeout above 1.4 s, a node's check before a deletion outlasts the 12 reports, so a leader change could still release a second batch. That was [reproduced and fixed later](../bugs/rebuild-fills-the-rest-of-a-zone.md).
