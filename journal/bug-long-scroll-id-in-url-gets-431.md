# A long scroll id in the URL gets 431 (partly fixed)

**Found by** a model-run test.
A scroll over 1,000 routing values returned an id of 29,587 bytes. With that id in the URL, where opensearch-js puts it, the second page got 431. With the id in the body it got 200.

**Cause.** The id holds the scroll's whole state, including the request body and the unfinished indices. The request line and headers are limited to 16 KiB.

**Fix.** From cluster version 4, a state above 4 KiB is compressed. That id now has 3,396 bytes. `TestLongScrollIDIsCompressedAfterFinalization` shows the 431 without compression.

**Still open** for a query that does not compress to 12 KB, such as 1,000 random UUIDs. No encoding can shorten that, so the rest needs one of these:
- State on a server. A scroll would then expire, and fail with its node, unless each start were a replicated write.
- A higher limit. The HTTP library allocates the limit for each active connection, so 64 KiB would cost 20,000 scanners another 940 MiB, and proxies have their own limits.

**Cost.** A compression per page of such a scroll, and a new form of the id, which `99148f8` refuses.
