# A lookup of 500 documents gets 400 while recently written documents have small arrays (open)

**Found by** a model-run test. `tests/knownbugs/testdata/search/buffered-arrays-fail-lookups/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** Once a write buffer's postings exceed the size of its documents, `bufferPostings.extendSegments` (`internal/engine/buffer_postings.go`) sets `OverflowsArrays`, and every further document with an array gets an overflow posting.
Each search visits all of those. `IndexCollector.addPosting` (`internal/query/index_collector.go`) charges `hashProbeWork` for each term and each such document, so 500 terms exhaust `MaxWork` at about 260,000 buffered documents.
By reading, a `range`, `exists` or sort on that field loads each of them, and fails at about 110,000.

**Steps.** Start one node with the default budget. Create an index with the entry `order_reference`. Write 400,000 small documents with three order references each. Count the documents with one of 500 references.

**Expected.** `{"count": 500}`.

**Got.** 400 `the query exceeds the work limit of one node`, for as long as the documents are in the write buffers, which can be two minutes. Clients do not repeat a 400.

**Repeated.** 2 of 2 runs, 6 of 6 requests.

**Control.** `_forcemerge` first, which flushes the same documents: 200 after 10 ms.

**Suggested fix.** Flush a buffer whose postings exceed their bound, and let the search wait for that. At least answer 429 or 503 if the work was spent on overflow postings of write buffers.
