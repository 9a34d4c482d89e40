# The import's check for purged deletions was skipped silently

**Found by** a model-run review of the code.

**How it showed.** By reading only: the check gave no result if its line was refused, if the terms had no ids, after 64 copies, or if the later copy's file was empty.

**Cause.** The check repeated a whole line, took every error for "nothing to report", and needed a proof that the two logs share entries.

**Fix.** The check has only the line's key, and any answer but a decision fails the import. It reports unless the logs are proven to differ from their start. `salvage` fails if it writes no line for copies that have purged deletions.

**Test.** `TestPurgeCheckDoesNotDependOnItsLine`, `TestPurgesAreReportedIfTermsWithoutIDsMayBeShared` and `TestEmptyFileOfACopyWithPurgesIsReported`.
