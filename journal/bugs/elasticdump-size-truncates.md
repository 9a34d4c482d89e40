# `elasticdump --size N` wrote fewer than N documents

**Found by** a model-run test of the clients and connectors. It wrote 5,760 of 6,000 documents, and reported a complete dump.

**Cause.** A scroll page ends before a routing value that does not fit. elasticdump counts every page as `--limit` hits, and stops once that count reaches `--size`. No field of the response affects this.

**Options.**

| Option | Why not |
|---|---|
| Exactly `size` hits per page | A reader would see half of an atomic group |
| Complete the last routing value, for every client | A page above `size` is a wrong answer for the others |
| Fail a short page | The server cannot see `--size`, so complete dumps would fail too |

**Fix.** For elasticdump, which [names itself](elasticdump-truncated.md), a page completes its last routing value. The scroll id carries the surplus, and the next page is shorter by it.
So k pages have at least k times `size` hits, and exceed that by less than one routing value. An older process ignores the field.

**Second fix.** A page that ended at its limit in bytes (8 MiB, or less under a small memory budget) was still counted as full. The guess that no server can avoid this with bounded memory was wrong.
Such a page is now streamed in parts, each read like a page of its own, and the scroll id comes last. If a part fails, the connection ends, so that the client sees an error.

**Third fix.** A streamed page ended after 256 MiB, so that a dump without `--size` never met the 512 MiB that Node.js can parse. That chose a silent wrong answer over a visible failure, and the limit is gone.
With elasticdump 6.131.1 and 135 documents of 4 MiB, `--size=135 --limit=100` now writes all 135. `--limit=135` exits with status 1 and "Cannot create a string longer than 0x1fffffe8 characters".
A page that cannot be streamed, because of `filter_path`, `pretty` or HTTP/1.0, was short too. It is now completed in memory, or gets a 413 that names `--limit`.

Marking a short page with a failed shard was rejected: it is not true, and `--ignore-errors` overrides it.

**What remains.** A user who replaces the `User-Agent` gets the pages of any other client.

**Tests.** `TestElasticdumpGetsItsSizeInWholeRoutingValues` and `TestElasticdumpGetsFullPagesOfLargeDocuments` each fail without their fix,
and so do `TestElasticdumpGetsAFullPageOfAnySize` and `TestElasticdumpGetsAFullPageOrAnErrorIfThePageCannotBeStreamed`.

**Cost.** Each page of elasticdump reads up to twice its size from the shard. The client holds larger pages.
