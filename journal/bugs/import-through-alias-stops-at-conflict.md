# An import through an alias stopped at its first conflict

**Found by** a model-run test of aliases.

**How it showed.** With an alias of two indices, a repeated import failed with "alias [scans] has more than one index", and could never finish.

**Cause.** The importer read the conflicting documents through the alias.

**Fix.** It reads each from the index that its 409 names.

**Test.** `TestConflictsAreComparedInTheWriteIndexOfAnAlias`.
