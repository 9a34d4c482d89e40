# An interrupted repair kept the rows of the wrong snapshot

**Found by** a model-run test of the connectors. The consumer was stopped during its repair, a newer snapshot was restored, and it billed 500 voided
scans.

**Cause.** Nothing recorded that some rows came from the first restore. The second 410 had a higher `last_surviving_seq_no`, so they were not fetched
again.

**Fix.** The keys to fetch are first committed to `stale_keys`, and removed in the transaction that saves the `resume_cursor`. Saving that cursor
first would have ended with `recreated`.

**Test.** `TestInterruptedRepairIsRepeatedAfterAnotherRestore`, which I saw fail without the fix.

**Cost.** A repair stores its keys a second time until it ends.
