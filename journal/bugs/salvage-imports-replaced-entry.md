# After a recovery, an import applied a deletion that had never committed

**Found by** a model-run test of the fixes. In term 1 it is older; in later terms it is a regression of [comparing a kept copy with a current one](missing-copy-import-rejects-updates.md).

A primary logged a deletion that no replica received. The next term replaced it and served the document. After `recover-cluster --accept-data-loss`, the import of the old primary's salvage deleted the document and exited with 0.

**Cause.** `salvage` drops an entry only if it reads a later term at or before that seq_no. The entry's replacement was the term's no-op, which a rebuilt copy lacks.

**Fix.** A line from before a recovery replaces no document, except by a timestamp, unless its copy knows that the entry committed. The import lists it as rejected.

**Test.** `TestUncommittedEntryReplacesNoCommonRecord`, seen to fail without the fix.

**Cost and limits.** The acknowledged updates of a crashed copy's last moments are rejected too. An uncommitted entry is still stored if its key is missing, if it has the higher timestamp,
or if no recovery followed it, because it may have been acknowledged.

**Later.** That last case deleted an acknowledged document. Since 0.5.0, [no uncommitted entry is merged](../record-merge.md).
