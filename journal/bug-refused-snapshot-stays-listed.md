# A refused snapshot kept its name

A model-run test of backups found it. After a 503, the repeated request got a 400, and the snapshot was listed.

**Cause.** The start record was deleted under the request's deadline, whose expiry had caused the refusal.

**Fix.** The deletion has its own deadline. If the repository fails too, the snapshot is still listed as failed.

**Test.** The finder's script passes now. There is no Go test.

**Cost.** The 503 follows the deletion, so it can come after `timeout`.
