# The previous release restored users without their grants

**Found by** a model-run test of operations. A cluster of `99148f8` restored a snapshot of this release with 20,000 users who share their grants, and 19,999 of them had none.
A node that was then upgraded gave them the current grants of the first user.

**Cause.** Above 4 MiB of repeated lists, a snapshot has `grants_from`, but it kept `FormatVersion` 2. The previous release stored the unknown field, and this one resolved it later.

**Fix.** Such a snapshot has `FormatVersion` 3, which the previous release refuses. No released reader can then store the field.

**Not chosen.** Repeating every list in the snapshot: lists are shared because they would exceed the size limits.

**Elsewhere.** The cluster state has `grants_from` only after the finalization, which excludes earlier releases.

**Test.** `TestOnlySnapshotsWithSharedGrantsExcludeEarlierReaders` failed without the fix. The finder's script now gets "run a newer release".

**Cost.** While a repository has such a snapshot, `99148f8` cannot list, add to or clean up that repository. By its code, it still reads the other snapshots by name.
