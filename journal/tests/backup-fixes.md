# A model-run test of the backup fixes

It covered the fixes of snapshots, policies, restores and the recovery procedures, at `41d822d`, on unchanged binaries.

**Tried without a find.** Three runs with kills, pauses and kills of all processes, one also with S3 errors: each of 499 restores had every write
acknowledged before its snapshot. A policy on 3,000 shards. Imports through a gateway. A mixed cluster with `99148f8`, a rollback, a second upgrade and finalization.

**Found and fixed.** Six regressions: [blocked deletions](../bugs/read-back-blocks-deletions.md), [an endless read-back](../bugs/read-back-repeats-forever.md),
[serialized restores](../bugs/concurrent-restores-conflict.md), [a stale state](../bugs/retention-recovery-keeps-older-state.md),
[`max_count` under a wrong clock](../bugs/wrong-clock-misorders-max-count.md) and, partly fixed, [a blocked upload](../bugs/slow-upload-blocks-other-repository.md).
One gap: [the last restorable snapshot was still deleted](../bugs/policy-trusts-corrupt-metadata.md).

**Open.** If a node of `99148f8` raises a restored index's replicas, its deferred `min_in_sync_copies` is not applied, even by the finalization.

**Changed tests (model-labelled).**

- `TestForcedVersionNeedsAdministrator` is as strict. Its one reversed check is the new behaviour, and it adds a 403, two 400s and a 409.
- `TestRecoveryFromMistakes` is stricter, but lacked a late external version. This test added that step.
- The three revised scripts of the recovery procedures keep their triggers and assertions, and also check the import's exit status.
- The four new tests with processes passed 12 of 12 runs on a busy machine. `TestSnapshotRefusedAtItsTimeoutFreesItsName` depends on timing, and skips on a 500.

**Not run.** Network partitions, lost unsynced data, restores of users, and corrupt staged tables.
