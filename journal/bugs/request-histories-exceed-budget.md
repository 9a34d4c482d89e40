# The request histories of thousands of copies exceed the memory budget (open)

**Found by** [a benchmark of searches](../secondary-indexes.md) with 3,000 copies on each of three nodes. With the default budget of 1 GiB, `requestHistory` held 517 MB, and the collector ran continuously.
Searches then took up to 32 s. Nothing was lost or wrong. The target's nodes have 375 copies.

**Cause.** Each copy remembers at least its last 1,024 writes, in two generations and a list for silent senders. Nothing bounds their sum, or charges it to the budget.

**No fix was attempted.** A shorter history answers more retries with an unknown outcome, so its length should follow the budget and the number of copies.

**Test.** `tests/knownbugs/testdata/gaps/request-histories-exceed-budget/repro.py` is expected to fail. It fills the histories directly, and runs no processes.
