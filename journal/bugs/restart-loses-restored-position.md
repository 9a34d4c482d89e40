# A restart during a repository outage lost a restore's position

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** Nodes restarted during a restore, and the repository answered 20 s later. Exports then marked no line as restored, so an import overwrote a later write, and a standby's shards were `unrelated`.

**Cause.** A copy that had already loaded its data ignored the error of reading the manifest, and reported the position 0.

**Fix.** That error is retried like any other of the restore. Such a restore now waits for the repository.

**Test.** `TestLoadedCopyEndsNoRestoreWithoutItsPosition`.
