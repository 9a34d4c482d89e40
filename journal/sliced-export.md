# Sliced exports from OpenSearch

## The problem

One scroll would need weeks for 40 TB, and a repeated scroll request skips a page, so any error restarted the whole export.

## Options

Only the last was built. The others were rejected on what they keep in OpenSearch, not on measurements.

| Option | Why not, or why |
|---|---|
| Sliced scroll | A page cannot be requested twice, and the context ends with its node or its timeout |
| Point in time, with slices and `search_after` | Pages can be repeated, but the position is valid only within that point in time. A days-long export would also hold old segments |
| `search_after` on `_id` | It has no state, but sorting on `_id` loads every id into OpenSearch's heap |
| One shard per slice, ordered by `_seq_no` | It has no state, but three large shards would allow only three processes |
| **Blocks of 1,000 `_seq_no` values per shard, dealt to the slices in turn** | Chosen. Every copy has the same values, they survive restarts, and any number of slices gets equal shares. One request searches 64 blocks, so sparse shards cost few |

The cost is that the export is no snapshot: a document that is written meanwhile moves to the end of its shard, and can be missed. Dual writes cover exactly those, and `compare` checks it.

A cursor needs `--output`. With a pipe, the cursor would pass lines that an importer had not stored when it died. Each checkpoint ends a gzip member and records the file's size, so a resumed run cuts the file there and repeats no line.

## Rates

`benchmarks/migration/slices.sh` with 200,000 incompressible documents of 1.5 KB in three shards, in thousands of documents per second, for three consecutive rounds. One OpenSearch node, three syncset nodes
and the processes shared 8 cores of a machine with other heavy work, so the rounds differ widely.

| Processes | Export alone | Export, then import |
|---|---|---|
| 1 | 9.9, 12.5, 16.5 | 8.3, 10.0, 10.7 |
| 2 | 19.2, 26.1, 27.6 | 14.0, 20.4, 15.5 |
| 4 | 40.2, 48.7, 33.1 | 21.6, 30.5, 16.7 |
| 8 | 44.8, 67.3, 37.0 | 19.8, 36.6, 18.6 |

The rate grows in every round up to four processes, which is more than there are shards. Eight add little on 8 cores, and once lost. Nothing was measured on several machines.
