# An import replaced a write that two diverged histories had both made

**Found by** a model-run test of the fixes. It is a regression of [comparing a kept copy with a current one](missing-copy-import-rejects-updates.md).

Two histories each issued term 2 and began with `PUT lock {"owner":"worker-1"}`, which got the same seq_no and version. The kept history then deleted the document.
The import of its salvage deleted the followed history's later, acknowledged document, and exited with 0. `eb98209` rejects that line.

**Cause.** `salvage` took an identical record in both copies for proof of a common write. The tables cannot tell one write from two equal ones.

**Fix.** That rule is undone: a line from before a recovery again replaces only records of term 1, or a lower timestamp. The second line for a conflicting write stays.
The term's origin would be a proof, but only while both copies have the term's first entry in their logs. That was not built.

**Elsewhere.** Identical records also decide whether an older record gets a second line. That can omit a line, as earlier builds always did, but replaces nothing.

**Test.** `TestLineReplacesNoRecordAfterTheFirstTerm`, seen to fail without the fix. It replaces a test that expected the overwrite.

**Cost.** Without timestamps, the updates and deletions of a copy that was only missing are rejected again, with exit status 1.
