# An alias removed an index from a policy's snapshots

**Found by** a model-run test of the operator's tools. With `"indices": "*,-reports*"`, the snapshots lacked `scans` once it had the alias `reports-source`, and said `SUCCESS`.

**Cause.** An exclusion that matched an alias excluded its indices, contrary to the manual.

**Fix.** A snapshot's exclusions match only index names. One that names an alias is no error, because that would stop a policy's snapshots.

**Test.** `TestAliasSelectsItsIndicesAndExcludesNone`.
