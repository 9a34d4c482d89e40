# A killed consumer's late request brings a deleted scan back to the search cluster (open)

**Found by** a model-run test of the clients and connectors, against OpenSearch 3.5.0; `99148f8` has it too. A proxy held the consumer's `_bulk`, the consumer was killed, and its successor deleted the copy.
The request arrived 65 s later and got 201. The scan stays in the search cluster; syncset's own data and the invoices are right.

**Cause.** OpenSearch remembers a deletion's version only for `index.gc_deletes`, 60 s by default.

**Attempt.** With `index.gc_deletes: 1h`, the same request got 409, so the guide now sets that. It only moves the bound: OpenSearch keeps these versions in memory, and any finite time can be exceeded.

**Not built.** An empty document in place of each deletion would keep its version, but users' queries and counts would see it.

**Test.** `tests/knownbugs/testdata/gaps/late-request-revives-search-copy/repro.py` is expected to fail.
