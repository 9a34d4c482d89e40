# Aliases and write blocks

## The problem

A gateway resolves a name in its own cluster state, which can be arbitrarily old after a pause or a partition. A swap or a block that only changed that state would let such a gateway keep storing
writes in the old index, after an operator had been told that it was final. A planned move would then lose them.

## Options

| Option | Why not, or why |
|---|---|
| Wait until every node and gateway reports the new state | The state has no record of gateways, and a paused one would block the change for ever |
| Leases on the state | Safety would depend on clocks, and a lost control plane would stop all writes through an alias |
| The deletion's rule: a shard is fenced once any member has the state | It works there because that member drops its copy. Here the member goes on accepting appends, and replicas evaluate nothing, so it cannot tell which entries to refuse |
| A log entry per shard | Correct, but a new entry type, which manifests, transfers and backups would all have to carry |
| **The primary checks its own state, and the change waits for each primary** | Chosen. It stores nothing in the shards, and reuses the request that waits for the expiry watermark |

The primary checks when it evaluates a write, not when it admits it, so a retry first finds the results of its earlier attempts, and an atomic group is refused whole. A request that names an index sends no extra byte, and costs two comparisons per write.

A request carries the version of the state that resolved its alias, not the alias's name. That is one varint, and the primary needs no lookup. The price is that any change to an index's aliases makes
the requests through its other aliases wait for the new state once. All items of a `_bulk` carry the version if any does: otherwise a refused item would be retried after a later one for the same key.

## Why the state records unfenced aliases

The first design had only the wait. It is wrong for two changes in a row: a swap from A to B times out because a shard of A is cut off, a swap from B to C is acknowledged, and an old gateway still writes to A.
So the first entry lists the alias on A, a second entry clears that after the wait, and every change waits for all indices that list one of its names. An index that is being deleted counts as listing its aliases and its own name.
A block needs no such record, because a repeated request waits for the same index.

## Evidence

- The simulator changes aliases and blocks in every 17th seed, and checks each commit against the latest confirmed fence. Six mutations are caught, the slowest at the 56th such seed: no check of the block, of a write's alias or of a read's,
  a confirmation without the state or before earlier writes commit, and no wait for a shard whose primary is down. The simulator has one index, so the record of unfenced aliases is tested only over HTTP.
- Random requests against OpenSearch 3.5.0 corrected three wrong guesses: a `remove` matches the aliases from before the request, but with `must_exist` it also sees earlier actions; `must_exist` applies to each index; and a new index's name is checked before its aliases.

## Requests that ask no shard of the alias

The fence alone let an outdated process answer a pattern, or a name with `ignore_unavailable`, without a new alias's documents, and answer 400 for an alias that had since got a write index. So an alias change also raises the catalog version,
and waits for the witnesses. Exports and the feed use that check too, in place of a version in their reads.

## Cost for a request that names an index

Instructions per request in `BenchmarkRequest`, counted with Cachegrind, because the machine was too busy for timings. They cover the HTTP layer, not the primary's two comparisons. Allocations did not change.

| Request | Before aliases | After |
|---|---|---|
| Create | 34,945 | 34,926 |
| Get | 19,825 | 20,004 |
| History of 10 | 47,368 | 47,879 |
| `_bulk` of 100 | 2,229,265 | 2,239,521 |
