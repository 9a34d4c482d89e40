# A restore's replacement shared a rack without need

**Found by** a model-run test of the fixes, in [the replacement of a restoring copy](restore-waits-for-one-node.md), which was never released.

**Symptom.** One rack of three could not read the repository. In some restores of 180 shards with one replica, a shard began to serve with both members in one rack, although the third rack could load it. Only a later move corrected that.

**Cause.** The search asked random nodes of the unused racks, and after three refusals any node. All three refusals could come from the same rack.

**Fix.** The search prefers the racks with the fewest refusals, and then those with the fewest copies. It asks no more nodes than before.

**Remaining.** If every unused rack has refused, the copies can share a rack until the restore ends and one moves.

**Test.** `TestReplacementAvoidsAUsedRackBesideARackWithoutAccess` fails without the fix.

**Cost.** The leader counts refusals per rack when it replaces a restoring copy. Nothing changes on the request path.
