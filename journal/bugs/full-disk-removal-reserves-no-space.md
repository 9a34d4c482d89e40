# Several shards gave up a full member for the same free space

**Found by** a model-run test of the fixes. It is a regression of [the removal of full members](full-replica-disk-refuses-writes.md), and was never released.

**Symptom.** The only other node of a full node's rack had space for one copy. Six shards gave up their full member, and five then acknowledged writes on two copies without a time limit.

**Cause.** The planner counted the space of running recoveries only, and a replacement starts after `--rebuild-delay`.

**Fix.** A removal reserves the replacement's size, with the growth margin, on its target. Other removals, repairs and moves leave that space free. Only a shard below `min_in_sync_copies` may take it.
Each repair pass recomputes the reservations, degraded shards first, so a new leader restores them before it removes another member.

**Failed attempt.** The reservation alone passed its unit test, but on real processes one shard still stayed on two copies. A replacement had joined before its node's next disk report, so its space counted as free.
The planner now counts such a copy until that report. This applies to every placement.

**Test.** `TestRemovalOfAFullMemberReservesSpaceForItsReplacement` fails without either part.

**Cost.** The shards for which no space remains keep their full member and refuse writes, as at `ba7de9f`. The reservation exists only in the planner, so new writes or other files can still fill the target's disk. No format or message changes.
