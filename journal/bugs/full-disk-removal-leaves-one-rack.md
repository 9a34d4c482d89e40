# Removing a full member left both others in one rack

**Found by** a model-run test of the fixes. It is a regression of [the removal of full members](full-replica-disk-refuses-writes.md), and was never released.

**Symptom.** A shard with one replica moved a copy within its rack, and the other member's disk filled. When the move's target joined, the full member was removed. Writes were then acknowledged in one rack, and that rack's loss made them unreadable. `ba7de9f` refused them.

**Cause.** The planner counted the remaining members, and not their racks. The source and the target of the move passed for two copies.

**Fix.** A full member stays if the others are in one rack and it is in another. The move ends as usual, and the full copy moves next.

**Elsewhere.** [The removal of a slow member](slow-removal-leaves-one-rack.md) had the same mistake.

**Test.** `TestFullMemberStaysForItsRackAndBeforeFinalization` fails without the fix.

**Cost.** Such a shard refuses writes until the full copy has moved.
