# `elasticdump --size N` wrote fewer than N documents

**Found by** a model-run test of the clients and connectors. It wrote 5,760 of 6,000 documents, and reported a complete dump.

**Cause.** A scroll page ends before a routing value that does not fit. elasticdump counts every page as `--limit` hits, and stops once that count reaches `--size`. No field of the response affects this.

**Options.**

| Option | Why not |
|---|---|
| Exactly `size` hits per page | A reader would see half of an atomic group |
| Complete the last routing value, for every client | A page above `size` is a wrong answer for the others |
| Fail a short page | The server cannot see `--size`, so complete dumps would fail too |

**Fix.** For elasticdump, which [names itself](bug-elasticdump-truncated.md), a page completes its last routing value. The scroll id carries the surplus, and the next page is shorter by it.
So k pages have at least k times `size` hits, and exceed that by less than one routing value. An older process ignores the field.

**What remains.** A page that ends at its limit in bytes (8 MiB, or less under a small memory budget) is still counted as full. No server can avoid that in general, because `--limit` documents can exceed its memory.
A lower `--limit` avoids it. Replacing the `User-Agent` disables the fix.

**Test.** `TestElasticdumpGetsItsSizeInWholeRoutingValues` fails without the fix.

**Cost.** Each page of elasticdump reads up to twice its size from the shard.
