# A damaged copy kept the space that its replacement needed

**Found by** a model-run test of the storage. On three disks that were 49% full, one flipped bit left the shard yellow, with "no suitable node has the
disk space for a copy".

**Cause.** A node kept an unlisted copy until its shard was fully replicated, and the shard could not be until that copy was gone.

**Fix.** Once a second the node finds the copies beside which a replacement would not fit. It deletes such a copy if it is unlisted, no other live
node is receiving one, no `accept-data-loss` keeps it, and at least two members and `min_in_sync_copies` are verified, undamaged and on live nodes.
Those members hold every acknowledged write. The size includes the tables of a copy whose manifest is lost.

**Test.** `TestOversizedCopyIsDroppedOnlyIfItsShardCanSpareIt`. It fails if the new method does nothing.

**Cost.** On such a disk the old copy is no longer there for `salvage` if both remaining members are lost during the rebuild. A shard with a single
intact member keeps it, and still needs more space.
