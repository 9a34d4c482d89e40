# Memory and time of searches

Model-run tests found six searches that crashed nodes, exceeded the memory budget or blocked other searches for minutes. They had two causes:
a search paid for memory after it had used it, or paid a constant for work that depended on the request; and no node knew when its sender stopped waiting.

## Time

| Option | Verdict |
|---|---|
| Charge work more exactly | Kept for the known cases, because it gives a 400 with a remedy. It cannot be the bound: each of the bugs was a wrong estimate |
| A message that cancels a read | It is lost exactly when the sender fails, and needs a new message |
| A deadline on the wall clock | It depends on synchronized clocks |
| The remaining time, written by the HTTP handler | My first design. A read can wait for three quarters of its timeout in the sender's queue, and a retry repeats the same bytes |
| The remaining time, written for each attempt | Chosen |

The forwarder sets `Read.TimeoutMs`. With a query it travels as the first field of the plan, which release 0.5.0 skips, so it applies before `finalize-upgrade`.
A scan of a whole shard needs a flag of cluster version 6. On the node a timer sets an atomic flag. The extractor reads it wherever it charges work, so it also ends one huge document,
and `query` still reads no clock. An expired read's result is discarded, whatever it is.

Gets and searches of one routing value without fields carry no timeout. They are the main job, would pay an allocation and a timer, and their cost does not depend on the request. Exports and the feed read bounded pages.

## Memory

On the receiver, `query.Budget` is one function that reserves bytes and fails after the deadline. `Merger` keeps its highest reservation until it has finished, so that it is not refused after half of its work.
A histogram's empty buckets are counted from its bounds, so a refusal costs nothing: 45 MB of allocations before, under 8 MB for the whole request after.
On the primary nothing is reserved. Its few workers each have constant bounds, now that no allocation is a product of two parts of the request.

**Mappings.** The tree of a 0.9 MB mapping takes up to 52 MiB, so no cache can hold it within a small budget, and a cache that is bounded in bytes would build it for each search.
`mapping.View` parses only the path of each field instead. Compiling a query of two fields takes, on a busy 32-core machine (medians of three runs):

| Mapped fields | With a tree | With a view |
|---|---|---|
| 20 | 18 µs | 32 µs |
| 1,000 | 21 µs | 260 µs |
| 25,000 | 95 µs | 6 ms |

Both columns include the search for `copy_to`, which the former cache did not repeat. If large mappings matter, cache the resolved fields of each index in a `settingsCache`.

## The fuzzer

`tests/searchfuzz` combines valid parts whose sizes are at the limits, because random bytes end in the parser. It runs two nodes with a budget of 256 MiB, and sends each request alone with `timeout=300ms`, and then 48 times at once with 1 s.
It checks the peak resident memory, and the CPU time after the timeout. For a burst that period starts with the last response, because a busy node starts some requests late. The controller is not checked.

| Run | Result |
|---|---|
| Before the fixes, 80 requests | Nine failures: up to 443 MiB, and 3.2 s after a timeout. Three are among the 30 requests that CI sends |
| 5 minutes after the first fixes, 284 requests | Four failures, all [mapping updates](bugs/mapping-updates-exceed-budget.md), which I had expected to be covered by the reservation for their bodies |
| 30 minutes on 3 cores of a busy machine, seeds 10,000 to 11,841 | No exit, and a peak of 176 MiB. Statuses: 851 of 200, 591 of 400, 20 of 404, 40 of 413, 9 of 500 (mapping updates that timed out) and 331 of 503. **Two failures** of time, with 1.01 and 1.06 s |
| After the fix of those, 130 requests and CI's 30 | No failure: at most 159 MiB, and 0.40 s after a timeout |

Both failures, and four earlier maxima from 0.77 to 1.00 s, were pages of 10,000 hits with `stored_fields=*` in an index with 56 aliases. My new code resolved each alias again for each hit, and the filter deadline undercounted that.
A request now resolves its stored fields once (`TestStoredFieldsAreResolvedOnceForAllHits`). Seeds 10,502 and 10,811 then got a 200 with at most 0.01 s. The two failed seeds pass too, but reached their timeout, perhaps before the hits.
The 30 minutes were not repeated after that fix, the reservation for creations, the timeout of shard scans and the recovery in updates.

I also expected a panic in a streamed response to end the process, and wrote a `recover` for it. Its test passed without that, because fasthttp has one.

## What remains

- A step is not interrupted: one parse of deeply nested mappings takes about half a second.
- Under a flood of the largest histograms with a short timeout, nearly all are refused: 247 of 250 got a 429, and the other three ran out of time on the busy machine. The node peaked at 94 MiB.
- The fuzzer creates no indices concurrently, and its documents have at most 100,000 values. Separate probes with the same budget peaked at 142 MiB for 16 creations with 0.9 MB of dotted names,
  and at 211 MiB for four `terms` aggregations of 3.2 million values.
