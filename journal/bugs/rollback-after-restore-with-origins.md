# A restore before `finalize-upgrade` installed records that a rollback could not read

**Found by** a model-run test of upgrades.

**How it showed.** A cluster at version 4 restored a snapshot of version 5. After a rollback to 0.4.0, reads of its merged records failed, and marked the primary as damaged.

**Cause.** A snapshot did not say which cluster version its records need.

**Fix.** No cluster serves at version 4 any more, but the version flags of records would repeat the mistake. A snapshot of cluster version 6 has format 4, which 0.5.0 refuses, and so does a restore at version 5. A snapshot fails if the finalization overtakes it.

**Test.** `TestLaterSnapshotIsRestoredOnlyAfterFinalization` and `TestSnapshotFailsIfTheClusterVersionRisesWhileItRuns`.
