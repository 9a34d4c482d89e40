# Pages of long histories

Every search by `_routing` scanned its whole history: ten hits of a million documents took 975 ms, and `busy-parcels` ran at 0.94x of 0.4.0.
Three things grew with the history: the selection and sort of the write buffers, the scan of the tables, and `hits.total`, which is exact by default.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| A write buffer is a hash table | Keep long routing values sorted in `Put`; or let readers build an index | Readers. Replicas and histories that nobody pages pay nothing. A B-tree of key numbers is built above 48 keys, 512 keys per hold of the copy's mutex |
| A buffer changes in place, so a page cannot keep its iterator | Copy-on-write; or select `size` + 1 records under the mutex | The selection. If tombstones leave the page short, the search starts again with four times as many |
| Chunks decode only forward | | A descending cursor decodes one chunk, and visits its records backward |
| The exact total | Stop at 10,000, as OpenSearch does; store counts in each run; or keep them in memory | Memory. A limit of 10,000 would still read 15 MB per page, and break the documented promise. A stored count needs each flush to know which keys earlier runs have, and a new format |
| Expiry removes documents without an entry for each | Count again after each expiry; or count by time mark | By mark. An expiry horizon is always the end of a mark or of a partition, so whole spans drop out |
| The document whose id equals the routing value counts only if it was written with routing | | Its seq_no is kept apart |

A history of at most 64 records more than the page is counted by each search, from the row cache as before. A longer one is counted once, on a worker for large reads.
Entries that are applied during that scan are added after it. A count that meets anything unexpected is dropped, and the next search scans again.
`track_total_hits: false` needs no count, from cluster version 5 on. `ids` with a routing value are read by key.

## Results

`syncset bench --workload busy-parcels --connections 500 --shards 250 --duration 7s` against `syncset dev --nodes 3 --controllers 3`, unpinned on an idle machine with 32 cores, alternating:

| | 0.4.0 | `e11dcd5` |
|---|---|---|
| Thousand operations per second | 19.0, 19.1, 19.3 | 108.9, 115.9, 116.7 |
| p99, ms | 105, 96, 95 | 20, 15, 17 |
| Operations per CPU-second | 3,135, 3,407, 3,404 | 10,775, 11,890, 11,982 |

That is 6.1x. An earlier series had 37 to 39 thousand for 0.4.0. We did not find out why; against that figure the ratio would be 3.0.
On eight busy cores, one run each gave 3,641 operations per CPU-second directly before this change, and 14,962 with it. Pages were then 5% of a node's CPU time. The parts were not timed separately.
Ten hits of 300,000 documents take 0.6 ms in either direction, as do those of 3,000.

## Not ported from `79917b8`

The write buffer's index in 64 tables was already here. The request history in blocks was left out: that history is 1.2% of the profile, and the longest wait above was 31 to 39 ms.

## What remains

- The first search with a total reads the whole history, also after a restart or a failover. A copy keeps 128 counts.
- A page reads the tombstones and expired documents between its hits, until merges remove them.
- A number in `track_total_hits` uses the exact count, so it too pays for the first scan.
