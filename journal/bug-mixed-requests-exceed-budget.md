# Mixed requests for large documents exceed the budget (open)

**Found by** a model-run test of the limits. 128 clients that read and write documents of 15 MiB on three nodes take a node to 1,383 of 1,024 MiB.

**Suspected cause.** Frames and send queues have no share of the budget. This was not profiled.

**Attempts**, with one run each:
- With the fixes for large updates and pooled buffers, the nodes peaked at 964, 1,415 and 1,057 MiB.
- With the merge workers' heap check also after large reads and scans, they peaked at 1,209, 1,077 and 1,147 MiB. That change was not kept.

There is no Go test yet.

**Expected to fail.** `tests/knownbugs/testdata/limits/mixed-requests-exceed-budget/repro.py` shows what remains.
