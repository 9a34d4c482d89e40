# The files of an omitted index stayed in the repository

**Found by** a model-run test of the fixes. A gap of [index-deletion-fails-whole-snapshot](index-deletion-fails-whole-snapshot.md).

**Trigger.** An index is deleted after some of its shards were uploaded. No snapshot listed it, but its documents stayed until some later deletion or `_cleanup`.

**Cause.** The end of a snapshot requested a cleanup only for a deleted parent.

**Fix.** It also requests one for an omitted index.

**Test.** `TestSnapshotEndFreesOmittedIndex` fails without the fix.

**Cost.** One cleanup. A part whose request is still in transit then stays until the next one.
