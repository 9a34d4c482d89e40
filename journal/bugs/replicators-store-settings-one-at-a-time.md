# A change of many indices' settings took 0.2 s per index to replicate

**Found by** a model-run test of the connectors. One request changed 40 indices, and their standbys followed after 7 s.

**Cause.** The control plane refused a replicator's metadata if that of any index had been stored since its read, because users belong to the whole cluster. So one replicator succeeded per poll.

**Fix.** Once users have stamps, at cluster version 6, a command that changes neither users nor aliases is conditional only on its own index.

**Test.** `TestSettingsOfDifferentStandbysAreReplicatedConcurrently` failed without the fix.
