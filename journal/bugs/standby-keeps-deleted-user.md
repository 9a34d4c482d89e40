# A standby kept a restored user that the source had deleted

**Found by** a model-run review, and then reproduced. The source deleted the user between the snapshot and the first copy.

**Cause.** The standby counted a restored user as its own until it had seen an equal one at the source.

**Fix.** The source's tombstone deletes it. See [the design](../user-stamps.md).

**Test.** `TestStandbyLosesARestoredUserThatTheSourceHasDeletedBeforeTheFirstCopy`.
