# A lost manifest left a snapshot `IN_PROGRESS` without end

**Found by** a model-run test of the operator's tools, from an earlier lead. One shard's manifest disappeared while others were still uploading. The snapshot never ended, and its policy took no other.

**Cause.** The upload job had returned, and the coordinator waits without a bound for a shard that has a primary.

**Fix.** The job runs until the snapshot ends, and repeats its first step: it reads the manifest, and uploads the shard if that is missing. The delay doubles from 5 s to 5 minutes.

**Not built.** A timeout in the coordinator: it cannot tell a lost manifest from a slow upload, and the snapshot would fail instead of completing.

**Test.** `TestManifestThatIsLostDuringASnapshotIsUploadedAgain` fails without the fix.

**Cost.** About 17 more reads per shard in a snapshot's first hour, and 12 in each later one.
