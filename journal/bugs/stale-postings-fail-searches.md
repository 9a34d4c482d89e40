# "The ten oldest parcels in transit" times out once earlier parcels have changed their status (open)

**Found by** a model-run test. `tests/knownbugs/testdata/search/stale-postings-fail-searches/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** A replaced version keeps its postings until its run is merged, and `hasMuchGarbage` in `internal/engine/storage/merge_plan.go` cleans a partition only once a third of its bytes is garbage. Small states beside larger scans stay below that.
All stale postings of `in_transit` precede the current ones in the order of `time`. For each, `IndexCollector.addPosting` (`internal/query/index_collector.go`, line 262) calls `IsCurrent`, and `View.IsReplacedAfter` (`internal/engine/storage/posting_reads.go`) reads a chunk of a later run.
That takes about 8 µs, but is charged as `currentWork = 128`. So the timeout comes long before the work limit, and the read continues on the node's only large worker afterwards.

**Steps.** Start one node. Create an index with the entry `status,time`. Write a state `in_transit` and a scan for each of 2.6 million parcels. Overwrite all but the last 5,000 states with `delivered`. Wait until the node is idle.
Search for `status: in_transit`, sorted by `time`, with `size: 10` and `track_total_hits: false`.

**Expected.** Ten hits within the default timeout.

**Got.** 503 `shard [parcels][0] did not become readable within the timeout` after 8 s, and 15 to 20 s of CPU time for each attempt. In a separate run, a restart did not help, and the search took 22 s with `timeout=100s`.

**Repeated.** 3 of 3 runs. A run takes about 95 s and 1.5 GB of disk.

**Control.** The same number of writes and the same final documents, but the delivered parcels had the status `registered` before: 200 in under 10 ms.

**Suggested fix.** Rewrite a run's posting tables once many of their postings are stale, which is independent of the documents' bytes and much cheaper than a merge. Or keep a bitmap of each run's replaced `seq_no`s. Charge a read in `IsReplacedAfter` as `loadWork`.
