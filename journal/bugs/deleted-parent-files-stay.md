# A deleted snapshot's files stayed in the repository

A model-run test of backups found it. An erased document was still there after the deletion of its last snapshot.

**Cause.** A running snapshot keeps its parent's files, and no cleanup followed its end.

**Fix.** Between the result and the end of the task, the coordinator requests a cleanup if a parent has been deleted. At cluster version 2 it runs one
itself.

**Test.** `TestSnapshotEndFreesDeletedParent`. It failed on the commit before the fix.

**Cost.** One listing per parent at the end of a snapshot.
