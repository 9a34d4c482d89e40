# Mixed requests for large documents exceeded the budget

**Found by** a model-run test of the limits. 128 clients that read and write documents of 15 MiB on three nodes took a node to 1,383 of 1,024 MiB.

**Cause.** A heap profile had 1,138 MiB in use, of which 610 were decoded chunks and received frames. Most of these were results that their receiver had already refused, but they were allocated
faster than a collection on busy cores completed. Links and the local link also kept copies of large messages.

**Fix.** That of [large updates](large-updates-exceed-budget.md), which has the tests and the cost. Received frames, table and log reads, table writes, request bodies and responses
all allocate through `resources.ReserveHeap`.

**Failed attempts.** Pooled buffers left the peak at 1,415 MiB. A heap check after large reads and scans, without the socket readers and without making other allocations wait, left it at 1,209.

**Measured** on a busy machine: five runs peaked at 879 to 915 MiB, and no node was declared down. A run before the fix peaked at 1,284, with three such declarations. Most requests of this overload still fail.
