# The replicator advised replacing the only copy of a deleted index

**Found by** a model-run trial of the manual. After a write had recreated a deleted source, the error said to start a new standby.

**Cause.** The messages assumed that the source's present index is the intended one.

**Fix.** Every error after which the source may lack the standby's documents says to promote or export the standby first. The guide for a deleted index begins with the standby.

**Test.** `TestReplicatorAdvisesSavingTheStandbyOfARecreatedSource` failed without the fix.
