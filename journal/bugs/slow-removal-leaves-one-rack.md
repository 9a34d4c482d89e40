# Removing a slow member left both others in one rack

**Found by** a model-run test of the fixes, in the code. It was then reproduced on real processes, also with `99148f8`.

**Symptom.** Four nodes in two racks held 12 shards with three copies. One node's syncs were delayed by 90 ms. Three shards lost their only member in that node's rack, and acknowledged writes in the other rack alone.

**Cause.** The leader counted the remaining members, and not their racks, as it did for [a full disk](full-disk-removal-leaves-one-rack.md). By the code, a move within a rack has the same effect with three racks.

**Fix.** Both removals use `NeedsRackOfNode`. A shard that needs the slow node's rack is listed in `retained_shard_ids`, so its primary also adds a removed copy back. A shard with `min_in_sync_copies: 1` needs no second rack.

**Not chosen.** A check in `IsCopyExcluded`, which primaries evaluate too. During an upgrade, an old leader would remove the copy and a new primary would add it back, in a loop.

**Elsewhere.** A failed member is removed whatever its rack, because writes must continue after a rack's loss.

**Test.** `TestSlowMemberStaysForItsRack` fails without the fix.

**Cost.** Writes to such a shard wait for the slow node until it recovers or is drained, and `status` says so. Only a removed copy is rebuilt after `--rebuild-delay`, so this one is not. No format or message changes.
