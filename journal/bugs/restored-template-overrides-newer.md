# A restored template overrode its replacement

A model-run test of backups found it. A new document expired after 10 s instead of 90 days.

**Cause.** A restore skipped the check for overlapping patterns of equal priority, and the lower name won.

**Fix.** The restore shares that check with `PUT`, and gets a 400 before it changes anything. A restored template of higher priority still applies, as
after a `PUT`.

**Test.** `TestRestoreRefusesConflictingTemplate`. It failed on the commit before the fix.

**Cost.** The operator must resolve the conflict, or omit the global state.
