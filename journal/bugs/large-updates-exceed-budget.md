# Small updates of large documents exceeded the memory budget

**Found by** a model-run test of the limits, and by CI: `TestLargeDocumentsAreReadWithinTheMemoryBudget` sometimes reached 517 to 519 of 512 MiB.
Three nodes with replicas reached 644 MiB, and 562 to 590 after the first fix.

**Cause.** Heap profiles of the three nodes showed 446 MiB in use, where the runtime's limit is 349.
- Each link kept a buffer with the whole document, and the log grew one buffer by copying: 138 MiB together.
- A node counted the documents of its own updates, but not those that it held as a replica.
- Only the merge workers checked the heap. Socket readers, table readers and table writers kept allocating during a collection.

**Fix.**
- Links share one buffer for large messages, which are sent at once. The local link hands its buffer over. The log starts a new buffer after 8 MiB and releases each once it is written.
  A table writer releases a large chunk before Pebble copies it.
- The merge budget counts the uncommitted entries of the node's replicas. A node whose log lags by 6% of the budget reports itself busy, so other primaries refuse new writes.
- A merge worker loads a document only after the event loop has counted its previous one.
- `resources.ReserveHeap` counts each large allocation before it is made, and completes a collection first if it would exceed the runtime's limit. Other large allocations wait meanwhile.
- From the first fix: a primary refuses the retry of a refused update before the lookup, and the limit counts half of the new merge.

The margin of `GetGoMemoryLimit` is unchanged. The changes were measured only together.

**Failed attempts.** The first fix paced the merge workers, and passed two of three runs. Counting the whole new merge admitted three documents where `TestUncommittedUpdatesOfAllShardsShareTheBudget` expects four.

**Not changed.** The event loop's own copies (log record, send queue, write buffer) do not call `ReserveHeap`, because the loop must not wait. Each follows an allocation that did.
A replica's busy flag takes a round trip, so many nodes can each send it one more window.

**Tests.** `TestLinksKeepNoCopyOfALargeMessage`, `TestLargeRecordsAreBufferedSeparately` and `TestUncommittedEntriesOfReplicasCountTowardTheMergeBudget` fail without their change.
`TestLogBacklogMakesTheNodeBusy`, `TestAllocationBeyondTheMemoryLimitWaitsForACollection`, `TestLargeMergeChecksTheHeap` and `TestRetryOfRefusedUpdateLoadsNoDocument` cover the rest.

**Cost.** Fewer concurrent large updates, forced collections near the limit (at most one per 8 MiB of large allocations), and a log sync per 8 MiB of a batch. No format changes.

**Measured** on 32 cores with a load average of about 170. 20 runs of the subtest `shards=48,size=15728640/update` peaked at 410 to 421 MiB, and 14 runs on three nodes with replicas at 389 to 427.
Four runs before this fix peaked at 457 to 562. The 60 updates got 28 to 64 refusals, where they had got 11 to 44. In two of 15 runs, two or three of them had an unknown outcome.
