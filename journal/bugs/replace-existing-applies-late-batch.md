# A late batch of `import --replace-existing` overwrote later writes

**Found by** a model-run test of the API and the import, on real processes.

**How it showed.** A gateway was killed with a batch in its send queue. The import finished through another and exited with 0. The kernel then delivered the batch, which undid 1,000 later lines and a client's void.

**Cause.** The importer retried forced writes as if they were idempotent.

**Fix.** Each forced write names a limit for the `seq_no` of the record that it replaces, at first none. The primary's refusal names the stored record, and the next attempt replaces only that. A key with a record so takes two requests. An `_mget` before the write could not supply the limit, because it hides tombstones, and waiting after an unknown outcome only narrows the window. The limit is dropped after eight refusals of one line, so that a constantly rewritten key cannot stop the import, and processes of 0.5.0 do not enforce it.

**Test.** `TestLateForcedRequestUndoesNoLaterWrite` and `TestForcedImportWorksThroughThePreviousRelease`.
