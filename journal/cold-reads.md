# Lookups in cold partitions

`BenchmarkFullNode` fills one copy with 8 million documents in 19 partitions, which take 1.07 GB, and gives many copies hard links to it. It counts the system calls that read a table, each of which a full node's disk
would serve. The machine had no hardware counters, so processor cache misses were not counted. It was busy, and CPU times vary by a quarter.

| 125 copies, all tables open, most key filters not in memory | Least possible reads | Reads before; after | CPU before; after, µs |
|---|---|---|---|
| `_create` for a new parcel | 0 | Not separated from opens; 0.025 | 4.3; 4.0 to 4.2 |
| `_create` for an old parcel | 1 for each of its 2 partitions | 2.0; 2.0 | 39; 10 to 15 |
| Get of an old scan | 1, or 2 with its index block | 3.4; 2.9 | 82; 75 to 90 |
| History of an old parcel | 2, or 4 with their index blocks | 3.8; 3.8 | 126; 99 to 128 |

The counts were already near the floor for a node whose index blocks, 0.5% of its data, do not fit into memory. A create for a new parcel reads only after a false positive of one of 19 routing filters.
Half of the CPU time of a get or a history is Zstandard. The worst cost was elsewhere: in what these reads did to other requests.

## The event loop waited for the disk

It read tables itself until recent reads had been slow, so each cold read after a quiet period stopped all shards for a disk read, or for as long as the disk hung. Lookups of writes then queued behind clients' reads for the same 32 workers.

| Option | Result |
|---|---|
| Send every read of a table to a worker | Two wake-ups for each read of a recent parcel |
| Ask `mincore` or `cachestat` first | A second system call, and a race with eviction |
| `preadv2` with `RWF_NOWAIT` | Chosen. A miss also starts the read, so the runs of one history load concurrently |

The score of slow jobs is deleted. A job that misses goes to one of two pools, for lookups and for reads. `TestColdReadsDelayNeitherLookupsNorCachedReads` hangs a thousand reads, and requires a lookup and a cached read to complete.
An iteration also charges each job for its duration, because 256 histories from the page cache would take 25 ms.

**Wrong guess:** that tmpfs has `RWF_NOWAIT`. It gets a plain read instead. On other file systems without it, every read of a table uses a worker.
The injector of disk faults fails every such read, so that faults reach the blocking one.

## Other changes

| Change | Gain by itself |
|---|---|
| A filter's page is found by arithmetic and read directly, not through Pebble's iterator | 36 to 10 µs for a create in an old parcel |
| A get skips a key filter that is not in memory | 3.4 to 2.9 reads |
| Chunks bypass the block cache, which now holds only index blocks | Not separated. The page cache has the same bytes |

## What remains

- One create in 40 waits for a disk read, and so do the writes of its shard that are evaluated with it. Four more bits per routing value would cost a quarter more memory. That was not tried.
- With more tables than may stay open, a get takes 7 to 12 calls instead of 3. The limit of this machine allowed 2,500.
- The kernel can block a read with `RWF_NOWAIT` while it queues the disk request. Neither that nor latency on a saturated disk was measured.
