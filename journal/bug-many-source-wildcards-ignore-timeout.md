# A source filter with thousands of wildcards ignores the timeout

**Found by** a model-run test of what [an earlier fix](bug-source-filter-never-times-out.md) left open.
A search with `timeout=500ms` and a pattern of 2,000 wildcards had no response after 5 s, on a document with 8 MB of member names. With one wildcard it took 0.4 s.

**Cause.** The filter checks no deadline. Its time is the size of the names times the number of active wildcards, which only the 4,096-byte limit on patterns bounds.

**Why it is open.** A deadline check in the filter was not tried.

**Test.** `tests/knownbugs/testdata/gaps/many-source-wildcards-ignore-timeout/repro.py`, which is expected to fail.
