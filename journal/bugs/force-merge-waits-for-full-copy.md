# A force merge waited for a removed copy on a full disk

**Found by** a model-run test of the fixes. It is a regression of [the removal of full members](full-replica-disk-refuses-writes.md), and was never released.

**Symptom.** With one full disk among six, `_forcemerge?timeout=15s` took 15 s, and reported 37 of 37 copies as failed. At `ba7de9f` the full copy was a member, and merged.

**Cause.** The erasure waits for each copy that is catching up, but a removed copy on a full disk receives no entries. The wait used up the timeout, so the last check failed on every other node.

**Fix.** The wait reads the node's report every second, and fails if the disk is full and the copy has not applied the merge's entry. The same request now returns after 1 s, and names only that node.

**Not chosen.** Skipping the copy would report an erasure as complete while the copy holds the documents.

**Elsewhere.** `verify` queries only members. A timeout for another reason still fails every node, since none has passed the last check.

**Test.** `TestForceMergeFailsOnlyTheNodeOfARemovedCopyOnAFullDisk` fails without the fix.

**Cost.** Unlike at `ba7de9f`, the erasure succeeds only once the disk has space, or the copy has been rebuilt elsewhere and deleted.
