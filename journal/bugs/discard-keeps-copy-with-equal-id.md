# `discard-kept-copies` leaves a copy whose id the followed history has issued too

**Found by** a model-run test of the fixes, with [the same mistake in `status`](status-omits-kept-copy.md). It needs controllers with old disks, which is outside the fault model.
The command succeeds and `status` stops naming the copy, but its files stay while its id is listed. It never serves, because a primary also needs its node's incarnation.

**Cause.** `Shard.IsCopyKept` and `shardCopy.isListed` look a copy up by its id alone. By reading, so does the check of an erasure.

**No fix was tried.** Both must change together: with only `isListed` corrected, the node would delete a kept copy. That changes when nodes delete data, whereas this bug only keeps too much.

**Outcome.** Fixed. A node, `recover-cluster`, an erasure, `status` and `_cat` now look a stored copy up by its id and its node.
`TestCopyWhoseIDIsListedOnAnotherNodeIsKeptUntilItIsDiscarded` fails without the fix. The script showed the bug with `537b0e6`, and not with the fix.
