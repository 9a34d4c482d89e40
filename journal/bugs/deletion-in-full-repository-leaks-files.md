# Adopted files stayed after deletions from a full repository

**Found by** a model-run test of the operator's tools. After a failed snapshot and the one that had adopted its files were deleted, no cleanup removed those files.

**Cause.** A snapshot without a result leaves no record if its deletion marker cannot be written. A cleanup removes only the files of snapshots that it knows to be complete or deleted.

**Fix.** The adoption marker stays while such an owner has files. An owner that has a marker and no record has been deleted, so its files go once no manifest lists them.

**Rejected.** Removing the files of every unknown owner would destroy all data after a loss of `snapshots/`.

**Test.** `TestDeletionFromAFullBucketKeepsAdoptedFiles`.

**Cost.** One empty object per shard stays longer. Files whose marker an earlier release has removed still stay.
