# With a very short retention, the replicators of several indices starved each other

**Found by** a model-run test of the standby site. With three indices and `retention: 10s`, one standby stayed `catching_up`. Release 0.5.0 has it too.

**Cause.** With such a retention, each poll commits a confirmation of the retention clock, which invalidates the read of any index's first copy. The loser read again at the same phase of its poll interval.

**Fix.** After a conflict, the replicator reads again after a random delay below that interval. This gives no bound: with many such indices a first copy can still need many attempts.

**Test.** `TestReplicatorLeavesItsPollIntervalAfterAMetadataConflict`. A test with three real replicators also passed without the fix, on a busy machine, and was dropped.
