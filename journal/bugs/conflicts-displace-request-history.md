# Stored conflicts displaced entries from the request history

**Found by** a model-run test of the fixes. It is a regression of [the fix that stores results](retried-update-fails-in-applied-group.md), and was never released.
A gateway received no reply for 5.5 s, while another client sent ten bulks a second with 500 conflicts and one write each. The gateway's retried create got 500, although only 55 entries had followed it. `83201bd` answered 201.

**Cause.** A copy remembers at least its last 1,024 records and its last 2 s, and each stored result counted as a record.

**Fix.** When a copy discards old records, it keeps those of its last 1,024 entries. A request that loses a result counts as forgotten, so its items without a record stay unknown.

**Not chosen.** Counting only entries would keep up to 262,144 results per generation and copy, at any rate of writes.

**Elsewhere.** The history that a new copy receives, and that of an idle copy, follow the same rule.

**What remains.** Once its results are discarded, a sender's earlier request that no attempt has logged gets 500 instead of being executed.

**Test.** `TestUnloggedResultsDisplaceNoEntry` fails without the fix.

**Cost.** Up to 1,024 more records per copy, only after many results. No format changes.
