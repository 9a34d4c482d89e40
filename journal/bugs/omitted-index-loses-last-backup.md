# A snapshot without a deleted index replaced that index's last backup

**Found by** a model-run test of the fixes. A regression of [index-deletion-fails-whole-snapshot](index-deletion-fails-whole-snapshot.md).

**Trigger.** A policy names `depots,scans`, with `max_count` 1. `scans` is deleted by mistake during a run. The run succeeded without it, and the policy deleted the only snapshot of `scans` at once.
Before, that run and all later ones failed, so the snapshot stayed. `max_age` had the same effect later.

**Cause.** The snapshot counted like any complete one.

**Fix.** A policy's newest complete snapshot does not count if it has omitted an index.

**Rejected.** Never counting such snapshots would stop all expiry where an old index is deleted during each night's run.

**Test.** The cases with `omitting` in `TestListExpiredIDs` fail without the fix.

**Cost.** One more snapshot stays until the next success.
