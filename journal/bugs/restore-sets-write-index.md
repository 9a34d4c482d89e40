# A restore gave an existing alias a write index

**Found by** a model-run test of restores. An alias that had refused writes took them into the restored index.

**Cause.** `findDisruptedAlias` compared the write index only if the alias had one.

**Fix.** It compares it for every alias that has an index.

**Test.** `TestRestoreGivesAnExistingAliasNoWriteIndex`.
