# With a very short retention, the replicators of several indices starve each other (open)

**Found by** a model-run test of the standby site. With several indices and `retention: 10s`, some standbys stay `catching_up`. Release 0.5.0 has it too. The bug is open.

**Cause.** With such a retention, each poll commits a confirmation of the retention clock. That invalidates the read of any other index's first copy, which must wait at least 20 ms for a read of the feed.

**Partial fix.** After a conflict, the replicator reads again after a random delay, instead of at the same phase of its poll interval. `TestReplicatorLeavesItsPollIntervalAfterAMetadataConflict` covers that.
The script then passed its one run with three indices. With six, two or three standbys were still incomplete after 20 s, in 4 of 4 runs.

**What a fix needs.** A command that only confirms the clock must not count for `HasReplicatedMetadataAfter`. That changes a rule of the state machine, so it needs a cluster version.
