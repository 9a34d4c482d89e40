# A refused snapshot kept its name

A model-run test of backups found it. After a 503, the repeated request got a 400, and the snapshot was listed.

**Cause.** The start record was deleted under the request's deadline, whose expiry had caused the refusal.

**Fix.** The deletion has its own deadline. If the repository fails too, the snapshot is still listed as failed.

**Test.** `TestSnapshotRefusedAtItsTimeoutFreesItsName`. With a timeout of 8 s it passed without the fix, because the refusal preceded the
deadline. With 4 s it failed on the commit before the fix. It skips a run in which the request gets a 500, an unknown outcome.

**Cost.** The 503 follows the deletion, so it can come after `timeout`.
