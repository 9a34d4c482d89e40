# After an upgrade from 0.4.0, the tail listed false conflicts

**Found by** a model-run test of the connectors. 21 to 98 of 600 keys stayed stale.

**Cause.** A replica of 0.4.0 stored a term without its id, and later became the primary. Its lineage then shared no id with the standby's position.

**Fix.** If the source's term has no id, and has the number and start of the position's term, the origin takes the id from the position.

**Test.** `TestTailOriginProvesOnlyTheCommonHistory`. The script, which now upgrades through 0.5.0, left 48 keys stale without the fix.
