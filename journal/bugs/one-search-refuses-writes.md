# One lookup in a secondary index makes an idle cluster refuse all writes for 5 s (open)

**Found by** a model-run test. `tests/knownbugs/testdata/search/one-search-refuses-writes/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** The first indexed search derives the postings of all entries for each write buffer that it reads, and `Engine.countPostings` (`internal/engine/buffer_postings.go`) adds their size to `bufferedSize` at once.
Only the postings of arrays are bounded. Those of eight entries are about four times as large as small documents, so buffers below the flush limit jump beyond `PressureHigh`.
The node then refuses every write until flushes have freed enough. A search reaches all nodes, so all of them do so together.

**Steps.** Start three nodes with `--memory-budget 1GiB`. Load 1.2 million scans of 130 bytes, without arrays, into an index with eight entries, and wait 5 s. Write ten documents a second to another index. After 3 s, look up one order.

**Expected.** The writes continue.

**Got.** The search returns its five hits after 1.5 s. The other index accepts no write for about 5 s, and answers 429.

**Repeated.** 2 of 2 runs, and 4 of 4 runs of a variant with one node.

**Control.** The search finds the same hits by their routing value: no refusal, and no gap above 0.1 s.

**Suggested fix.** Let derived postings trigger a flush, but keep them out of the size that `GetPressure` compares, or drop them under pressure. Index only the definition that the search uses.
