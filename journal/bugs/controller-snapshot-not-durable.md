# A power cut after a Raft compaction loses the snapshot

**Symptom.** A model-run test of power cuts found it. Every snapshot directory was empty, and no controller started.

**Cause.** The library syncs a snapshot's files and the parent directory, but not the snapshot's own directory.

**Fix.** The store syncs that directory before the library renames it and trims the log.

**Test.** `TestSnapshotDirectoryIsSynced` failed with the library's own sink.

**Cost and limits.** A few more fsyncs per snapshot.
