# Without a controller majority, one failed node made the healthy nodes grow without bound

**Found by** a model-run test under load. A shard that waited for a removal kept its small uncommitted writes. Its primary's node had 2,057 MiB after 37 s, and its replica's up to 1,650 MiB.

**Cause.** As for [retained entries](retained-entries-pin-frames.md): each write of 50 bytes kept a frame of 300 KB alive.

**Fix.** The same, on primaries and replicas, and also for queued writes and waiting reads.

**Test.** `TestWaitingMessagesReleaseTheirFrames`.
