# A tail restored a deleted user, and ignored the users of an old site with old disks

**Found by** [a model-run reading](../tests/standby.md#second-reading-of-the-tails-merge-of-users). Both suspicions held on real processes.

| Trigger | Effect |
|---|---|
| The old site creates a user within the lag. The new site creates that name too, or has its earlier user, and deletes it | `--recover-tail` made the revoked password valid again |
| The old site returns to disk images, and its state version is below the copied one | No user was merged, so its later revocations were ignored, and the command closed the tail without a message |
| The same, but the version has passed the copied one again, which any restart furthers | The tail was closed without a message too. By reading, it deleted the users that were created after the images, and a revoked password could return |
| Both sites change a user | The warning was dropped, because the response had only the last plan's names (by reading) |
| The standby is promoted before its first copy of the users | No user was merged, without a message (by reading) |

**Cause.** The merge compared bare state versions, which order only one history, and the new site had no record of its deletions. Documents have both a lineage and tombstones.

**Fix.** Users now have both too.

- The standby stores the source's leaderships with the copied version, so the merge finds the last common state exactly. It applies the source's changes after that state.
  A user that was copied from a lost state stays, and loses its owner. The source's present state then counts as the copied one, which keeps a repetition and the failback right.
- A source that has lost states may have lost an unsent revocation, which nothing can recover. The command then fails and leaves the tail pending, as it does for documents.
- While a tail is pending, the control plane records the hash of each deleted name, and checks it again when the merge commits. The list has at most 1,024 hashes, and a full one matches every name.

This replaces the comparison of versions, and the rule that skipped the users after a loss of documents.

| Rejected | Why |
|---|---|
| Create no user once the new site has deleted any | One revocation would lock out every scanner that was enrolled within the lag |
| Order changes by wall-clock time | A missing user has no time, so a deletion and a lost creation would still look alike |
| After a fork, merge nothing and fail | A revocation at the restored old site would be ignored, although it is provably the latest change |

**Tests.** `TestTailDoesNotRestoreAUserThatTheNewSiteHasDeleted` and both cases of `TestTailMergesTheUsersOfASourceThatHasReturnedToDiskImages` failed without the fix.
My first version of the second restarted the source to copy its disks. That started a term, whose loss the feed detected, so it missed the silent case.
