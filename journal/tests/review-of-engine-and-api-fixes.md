# Review of the engine and API fixes

A model-labelled review of [the engine's budgets](../engine-budgets.md) and [requests during concurrent changes](../concurrent-changes.md), by a reader who wrote neither.
All figures are from a shared machine with a load average of about 80 on 32 cores.

## Faults

Each test fails on the commit before its fix.

| Fault | Fix | Test |
|---|---|---|
| Reads reserved their results as they arrived, so each held a part and most were refused | A refused read releases its part, queues for all that it needed, and is repeated | `TestReadsThatExceedTheBudgetTogetherAllSucceed` |
| A search loaded the first hits of every shard | It finds the hits without sources, and then reads the page by key | `TestSearchOfSeveralShardsReadsOnlyTheSourcesOfItsPage` |
| An `_mget` of 2,000 documents of 100 KiB without sources stayed on the point workers, whose jobs neither expire nor join their retries. Even with the queue, of 1,014 requests 15 succeeded, and a `GET` of a tiny document got a 503 | Omitted sources count toward a bounded read | `TestOmittedSourcesCountTowardABoundedRead` |
| A read above 512 KiB waited behind scans of whole shards | It has its own queue and workers | `TestLargeReadDoesNotWaitForShardScans` |
| Every shard could hold an updated document until it committed: 24 MiB under a budget of 4 | The node counts them, and refuses only the batch with the large update | `TestUncommittedUpdatesOfAllShardsShareTheBudget` |
| `TestLargeDocumentsAreReadWithinTheMemoryBudget` counted a refused search as a success, and asked for at most 300 ids | It requires the sources, and asks for all ids | |

| Option for refused reads | Verdict |
|---|---|
| Let the oldest read exceed the budget | Not built. The budget is the promise |
| Reserve an estimate before the read | Not built. Sizes differ by a factor of a million within one index |
| Wait while holding the partial results | Not built. The waiters would block each other |
| Release, queue and repeat the whole handler | Built. A search then scanned twice and held its grant meanwhile, and 7% succeeded |
| For a search, repeat only the read of its sources | Built. Half succeed, and the others exceed the capacity of the scans |

A search whose hit has changed between its two steps is repeated in one step, so each shard's hits are still from one moment. Neither step needs a new message.
A large update could have waited for memory, but its shard's other writes would have waited behind it, even for a lost control plane.

With `--memory-budget=512MiB` and clients that retry at once:

| Request | Clients | Succeeded | Peak memory, MiB |
|---|---|---|---|
| `_search` for two of 48 documents of 15 MiB, on 48 shards | 32 | 95 of 96 | 290 |
| `_mget` of 200 documents of 100 KiB | 100 | 299 of 299 | 437 |
| `_mget` of 2,000 of them without sources, which reads 200 MB | 100 | 262 of 643 | 442 |
| `_search` for 200 of them, which scans 200 MB | 100 | 234 of 471 | 431 |

## The cost of large reads by key

`BenchmarkLargeReadsByKey` in `tests/resources`, with 16 clients and the default budget, in MB/s of three alternating runs:

| `_mget` of | `4e7be89`: 32 workers, no bound | Two workers, shared with scans | Four workers of their own |
|---|---|---|---|
| One document of 1 MiB | 537, 325, 336 | 443, 253, 258 | 328, 225, 285 |
| 20 of 100 KiB | 1,807, 1,102, 810 | 825, 307, 594 | 756, 383, 492 |
| 5,000 of 300 bytes | 39, 31, 42 | 45, 33, 40 | 43, 31, 44 |

Such reads take up to three times as long as on `4e7be89`, and two more workers made no measurable difference. We did not profile why. One known cost is that the first 512 KiB are read twice.

## What held

Reading found no lost or resurrected document, no deadlock among the memory reservations and the merges' slot for large values, and no new field or condition that is sent before cluster version 3.
No request on a healthy shard needs the control plane. A request without required routing waits up to 250 ms for it, and then continues.

The endpoint test takes its routes from the server's table, and fails if one never succeeds. Three routes that need a failed process are only refused.

Two tests had been loosened, both rightly. `TestRepeatedRejectionDoesNotAskTheControlPlane` required the behaviour that refused a valid password; its replacement allows one refresh for 600 repeated refusals.
The endpoint model accepts a 503 for an item of a group only if that item would have written nothing at the moment at which the other took effect.

## What remains

- A shard with nothing pending admits one write of any size, so that stalled shards cannot starve healthy ones. While replicas stall, each shard can therefore hold one large document after its request has timed out.
  Fixed after this review: beyond twice the node's share, only small writes are admitted (`TestStalledShardsDoNotEachHoldALargeWrite`).
- Each connection's buffers are outside the memory budget.
- The history test got more options, and passed 120 further histories. It does not vary the sizes that a stored format fixes, the buffer for copying a file, the thresholds for sorting and prefetching a write buffer, or the two ratios of the merge plan from which its own bounds follow.
