# Review of uploads and of the work for twenty machines

This review is model-labelled. It read the code behind [depot uploads](depot-uploads.md), the spread flushes and merges, the cache limits, the load generator, `benchmarks/roofline`,
and the changes that keep an overload from removing copies.

## Fixed: three faults of the bulk window

All figures come from the model in `credits_test.go`, in which each unit of any sender's window adds 0.1 ms. The limit is 20 ms more, or twice the p99.

| Fault | Before | After |
|---|---|---|
| Every period below the reference lowered it, so it sank to the minimum of a noisy p99. With 20 to 100 ms, a backlog starved for good | 1 unit | Over 100 |
| A reference that had followed a slowdown never fell, because a backlog fills any tolerance. The p99 went from 60 to 3 ms | Uploads added 51 to 77 ms for good | Within 20 |
| Twenty senders raised each other's references at a p99 of 18 ms. The test had replaced that case by 25 ms | Uploads added 116 ms | Within 20 |

The addition for a slowdown is now separate from the measured reference, and decays while the window is above 16 units. Two new tests cover the three cases, and fail without the change.

**The cost:** during a lasting slowdown with another cause, one sender's window declines to about 7 units, instead of keeping about 155. `4e7be89` keeps one.

| Alternative | Result |
|---|---|
| Decay in every period | Twenty senders exceeded the limit in 10 to 34 of 44 cases |
| Decay at any window that is not starved, or above 4, 8 or 12 units | A sender fell below four units, which the existing test forbids |

On a busy machine, `mixed-uploads` had 215, 211, 136 and 189 thousand scans/s before, and 149, 180, 163 and 162 after, with a mean p99 of 22.7 and 23.6 ms. We take that for noise: two more runs with
logging had 288 and 320, and never assumed a slowdown, so the decay did not apply. The figures in [depot uploads](depot-uploads.md) precede this change.

## Read without a finding

- A bulk's items for one key stay in one call, whose batches are consecutive. Groups only reorder calls of different shards.
- Pooled results are cleared before each use, and the handler waits until the event loop has dropped them.
- The request history keeps its order and its forgotten numbers across blocks, exports and imports.
- Frozen buffers precede all others, and expiry has its own merge slots and no rate limit. Spreading does not move a partition's boundary.
- The generator's schedule does not shift while all connections are busy, and its checks are unchanged.

## Left

- In 44 cases for each of 1, 3 and 20 senders, no slowdown exceeded the limit. Three minutes after one ended, twenty senders still added up to 23 ms. With 100 senders, a variant of the decay
  exceeded the limit in 4 cases, against 21 without it. A real bound needs a signal from the primaries.
- With several URLs, `--connection-pool` prefers the connections that answer first, which would hide part of one slow endpoint's latency. Use it with one gateway per generator, as the measurements did.
- A live sample includes the thread delay of the previous request that used the same pooled object, which can be a bulk request.
