# An unsorted scroll reads the postings of all matches for each page (open)

**Found by** [a model-run test](../tests/secondary-indexes.md). The results are correct.

**Trigger.** A scroll uses a secondary index without a sort, or with `sort: _doc` as the clients' scan helpers do, and its filter lacks a value for the entry's last field.

**Cause.** Such a scroll pages in id order, but the postings are ordered by that field first. Each page therefore selects from all matches, and the whole scroll costs the square of their number.

**No fix was attempted.** A scroll that asks for no order could page in that of the postings. Its cursor would have to name the entry, which can be removed between two pages.

**Test.** `tests/knownbugs/testdata/gaps/unsorted-scroll-rereads-postings/repro.py` is expected to fail. With 100,000 matches, a page of 10 hits took 75 ms of CPU time, and a count 46 ms. With `--control`, which sorts by the last field, a page took under 1 ms.
