# The tail dropped a raised retention, and documents expired

**Found by** a model-run trial of the manual. `--recover-tail` exited with 0, the retention stayed at 30 s, and all 20 documents expired.

**Cause.** The tail had only documents and users.

**Fix.** A promotion stores a hash of each setting, each alias and the mappings. The recovery merges the old site's definition against them before any document, and prints what it does not apply. See [the decisions](../standby-procedures.md).

**Test.** `TestTailIncludesTheUnsentChangesOfTheDefinition` failed without the fix. `TestTailMergesOnlyARetentionThatIsLongerAndUndisputed` also covers a promotion at cluster version 5.
