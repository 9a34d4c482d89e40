# Small updates of large documents exceeded the memory budget

**Found by** a model-run test of the limits, and by CI: `TestLargeDocumentsAreReadWithinTheMemoryBudget` sometimes reached 517 to 519 of 512 MiB.
Three nodes with replicas reached 644 MiB.

**Cause.** An update allocates about five copies of its document, and one is counted.
Every retry of a refused update loaded the document again before it was refused.
Only the runtime's soft limit bounded that garbage, and workers kept allocating while a collection ran on busy cores.
The limit on merges also ignored the merge that it was admitting.

**Fix.**
- A primary remembers the sizes of refused updates, and refuses their retries before the lookup while there is no space.
- A merge worker completes a collection before it continues if its allocations would exceed the runtime's limit.
- The limit counts half of the new merge, so 512 MiB admits two documents of 15 MiB instead of three.

The margin of `GetGoMemoryLimit` is unchanged. The three changes were measured only together.

**Failed attempt.** Counting the whole new merge admitted three documents where `TestUncommittedUpdatesOfAllShardsShareTheBudget` expects four.

**Not changed.** An update still makes its five copies. Replicas' frames and send queues have no share of the budget.

**Tests.** `TestRetryOfRefusedUpdateLoadsNoDocument` failed without the early refusal. `TestAllocationBeyondTheMemoryLimitWaitsForACollection` failed with the heap check disabled,
but passed without the workers' calls of it. `TestLargeMergeChecksTheHeap` failed in both cases.

**Cost.** Fewer concurrent large updates, and forced collections near the limit, at most one per 8 MiB of large documents. No format changes.

**Measured** on a busy machine: 20 runs of the subtest peaked at 412 to 440 MiB, and a run of the whole test at 456. Three nodes with replicas peaked at 484.

**Still open with replicas.** Of three later runs of the script on a busy machine, two peaked at 436 and 481 MiB, and one at 590 of 512. That run was not profiled. An update still makes five copies of its
document, so the allocations are paced, but not bounded. `tests/knownbugs/testdata/limits/large-updates-exceed-budget/repro.py` is expected to fail, which it does only now and then.
