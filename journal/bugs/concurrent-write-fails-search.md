# A page of 0.8 MB gets 400 "result exceeds the limit" if one of its hits is overwritten meanwhile (open)

**Found by** a model-run test. `tests/knownbugs/testdata/search/concurrent-write-fails-search/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `executeReads` (`internal/httpapi/documents`) first finds the hits and then reads the page's sources. After `errHitChanged` it searches again with the sources of all `from + size` hits of every read.
An indexed read covers all of a node's primaries, and `indexedSearch.addHitSize` (`internal/engine/indexed_query.go`) applies the limit of one shard to all of them together.

**Steps.** Start three nodes. Write 15,000 documents of 8 KB to 30 shards with the entry `depot,arrival`. Request `from: 4900, size: 100` 30 times, while a client stores documents of that page again, unchanged.

**Expected.** 200 with the same hundred hits each time.

**Got.** 24 of 30 searches got 400 `result exceeds the limit of 33554432 bytes per shard`. Clients do not repeat a 400.

**Repeated.** 3 of 3 runs.

**Control.** The client overwrites documents after the page: 30 of 30 succeed.

**Suggested fix.** In the second search, bound the reads by the sort keys of the page, so that only its hits have sources. Or repeat both phases, and end with 503 instead of 400.
