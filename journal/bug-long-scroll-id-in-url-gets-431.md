# A long scroll id in the URL gets 431

**Found by** a model-run test.
A scroll over 1,000 routing values returned an id of 29,587 bytes. With that id in the URL, where opensearch-js puts it, the second page got 431. With the id in the body it got 200.

**Cause.** The id holds the scroll's whole state, including the request body and the unfinished indices. The request line and headers are limited to 16 KiB.

**Why it is open.** A short id would need state on the server, and a higher limit more memory per connection. Neither was tried.

**Test.** `tests/knownbugs/testdata/gaps/long-scroll-id-in-url-gets-431/repro.py`, which is expected to fail.
