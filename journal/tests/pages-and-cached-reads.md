# A test of paged histories and of reads from the page cache

A model-run test on real processes.

## Find: a blocked `RWF_NOWAIT` read caused no failover

The point workers had been removed from the check for a hung disk, because they "never wait for it". But a read with `RWF_NOWAIT` starts the readahead of the missing pages, and that can block on a full
device queue or an uncached extent. With `strace` delaying each `preadv2` of a primary by 25 s, a `_bulk` of 100 documents had not succeeded after 4 minutes. With the point workers in the check again, it took 3.1 s.
`TestHungBoundedJobStallsTheDisk` fails without the fix. No real device was hung.

| Other injected fault | Time of the `_bulk` |
|---|---|
| `preadv2` fails with EIO | Under 0.1 s, by the blocking read |
| `preadv2` misses, and `pread64` hangs | 3.1 s, with a failover |
| Both fail with EIO | 5.0 s, with a failover |

## Pages and totals

Six writers each kept a model of a history of up to 4,000 documents, with overwrites, range deletes, large sources and the document whose id is the routing value. Random ranges of the tables were dropped from the page cache 265,000 times.
In 8 minutes there were 1.1 million writes, 14 kills, 12 rebuilds or empty disks, 9 pauses, 6 rounds of bit flips in tables, 14 force merges, 6 changes of the retention and 11 restores.

| Check | Cases | Wrong |
|---|---|---|
| A page in either direction, and its total, against the model | 34,368 live, 528 restored, 88 on a standby | 0 |
| A total against the hits of the same response, beside writes | 12,387, of which 2,555 on a standby | 0 |
| Totals before and after a listing of an expiring history | 1,728, of which 218 fell | 0 |
| Pages after an import of salvaged lines into a counted history | 80 | 0 |

## A hot shard's catch-up

A follower is added once it reaches a target within a quarter of the failure timeout, which it can do from the log on disk. So it does not depend on a retained tail. With a pending budget of 3.8 MiB,
151 shards and 4 to 7 MB/s on one of them, that shard was green 6.6, 8.6 and 18.9 s after a restart, and the others after 3.3 to 9.2 s. The machine was heavily loaded, the budget was full only at times, and no run without the budget was made.

## Second reading

| Change | Verdict |
|---|---|
| The disk-fault injector fails every `preadv2` with EAGAIN | As strict for blocking reads. It cannot block a `preadv2`, which hid the find above |
| `resources_test.go` expects 8 GiB for a disk of 2 TiB | As strict: it follows the new default |
