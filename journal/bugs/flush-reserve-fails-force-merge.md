# `_forcemerge` failed for space that only the flush reserve held

**Found by** a model-run test of the fixes. A regression of [buffered-writes-block-expiry-on-full-disk](buffered-writes-block-expiry-on-full-disk.md).

**Trigger.** 20 MiB of documents are buffered, and the disk has 10 MiB more than their flush, the merge and the watermark need. `_forcemerge` answered "the disk lacks space for a merge" in 4 of 16 attempts, and a second request succeeded. On `83201bd`, none of 4 failed.

**Cause.** The merge measures the free space directly after the flush. The node frees `flush-reserve` up to 250 ms later.

**Fix.** A forced merge reports a lack of space only once that has lasted for `RetryInterval`.

**Not chosen.** Counting the reserve as free space would let a merge make the node refuse writes.

**Test.** `TestForceMergeReportsLackOfSpaceOnlyAfterARetry` fails without the fix.

**Cost.** A real lack of space is reported 1 s later. The reserve for the buffers of other copies still counts as used.
