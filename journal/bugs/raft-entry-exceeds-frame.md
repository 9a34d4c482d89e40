# Raft appends exceed the frame limit

**Symptom.** A model-run review found it. After 45 settings changes of an index with a large mapping, a returning controller never caught up.

**Cause.** Entries were bounded only by their number of requests, and appends only by their number of entries.

**Fix.** An entry takes 1 MiB of requests, or one request. The transport splits an append into parts of 4 MiB, or one entry.

**Test.** `TestEntrySizeIsBounded` and `TestLargeAppendIsSplit` failed without the bounds.

**Cost and limits.** Large changes take more entries. A single entry above the frame limit that an earlier release wrote still cannot be sent.
