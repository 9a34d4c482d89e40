# The request histories of thousands of copies exceeded the memory budget

**Found by** [a benchmark of searches](../secondary-indexes.md) with 3,000 copies on each of three nodes. With the default budget of 1 GiB, `requestHistory` held 517 MB, and the collector ran continuously.
Searches then took up to 32 s. Nothing was lost or wrong. The target's nodes have 375 copies.

**Cause.** Each copy remembers at least its last 1,024 writes, in two generations and a list for silent senders. A write took 72 bytes, and the slices had spare capacity.

| Option | Verdict |
|---|---|
| A length that follows the budget and the number of copies | Not built. It answers more retries with an unknown outcome |
| Fixed fields of 32 bits with a base for each copy | Not built. Each field needs a case for overflow, such as an external version |
| The wire encoding of `LoggedWrite`, in blocks of 1 KiB | Chosen. A write takes 10 to 16 bytes, the codec existed, and no write is forgotten earlier. A retry decodes only the blocks that contain the bytes of its request number |

| On four busy cores, two alternating runs | Before | After |
|---|---|---|
| 3,000 histories with all three lists full, MiB | 1,194 | 193 |
| `BenchmarkRecordEntry` with 1 copy and 23 senders, ns | 86, 91 | 164, 162 |
| With 375 copies | 169, 235 | 150, 156 |
| With 3,000 copies | 187, 202 | 126, 134 |
| `BenchmarkFindLoggedWrites` among 2,000 writes, µs | 2.8, 3.5 | 4.3, 4.4 |
| Among 200,000 | 436, 526 | 216, 215 |

Encoding and decoding cost about 70 ns for each write. With many copies, fewer cache misses make up for that. On one real node with 3,000 copies and the default budget, the histories took 53 MB after about 16 million writes.

**What remains.** The sum still grows with the number of copies, by at most 66 KB each below 500 writes/s, as [the manual's figure for a copy](../../docs/reference/sizing.md#memory-and-descriptors) allows.
That node's live heap was still 730 MB under 24 clients with batches of 10,000, and the collector took 36% of its CPU time. The log's summaries of segments had 49 MB of it, and the timelines 44 MB. Both also grow with the copies.
The benchmark's fill is now three times as fast with the default budget, but [its searches directly afterwards still take seconds](../secondary-indexes.md#with-compact-histories).

**Tests.** `TestHistoriesOfManyCopiesTakeLessThanAQuarterOfTheDefaultBudget` fails without the fix. `TestWriteListsMatchSlices` compares the lists with slices, and six mutations cover the history's rules.
