# A tail dropped a deletion with a higher version

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** The old site had deleted a key at version 9, and the new one at 5. The tail counted the line as present, and a late write at version 7 created the document.

**Cause.** The importer judged a conflicting deletion by an `_mget`, which hides tombstones.

**Fix.** The primary compares the two tombstones. The higher one is listed, and `--prefer-higher-version` stores it without its origin, so that the old site's later records still conflict with the new site's deletion.

**Test.** `TestHigherTombstoneIsListedAndThenStored` and `TestModelOfTheProceduresReplacesNoLaterWrite`.
