# A long scroll id in the URL got 431

**Found by** a model-run test.
A scroll over 1,000 routing values returned an id of 29,587 bytes. With that id in the URL, where opensearch-js puts it, the second page got 431. With the id in the body it got 200.

**Cause.** The id holds the scroll's whole state, including the request body and the unfinished indices. The request line and headers are limited to 16 KiB.

**First fix.** From cluster version 4, a state above 4 KiB is compressed. That id now has 3,396 bytes. It does not help with random routing values.

**Second fix.** A target at `/_search/scroll` may have 4 MiB, like the id. The connection gives the HTTP library its first 8 KiB, and keeps the remainder for the router.
Those remainders precede authentication, so they have a budget of their own, a sixteenth of that of the requests. Beyond it the answer is still 431.

**Not chosen.** With state on a server, a scroll would expire, and fail with its node. The library allocates its limit for each active connection, so 64 KiB would cost 20,000 scanners another 940 MiB.

**Limits.** A load balancer applies its own limit. A request that is pipelined behind another has the limit of 16 KiB.

**Tests.** `TestScrollIDInTheURLMayExceedTheHeaderLimit` fails without the second fix. `TestLongTargetsKeepTheFramingOfPipelinedRequests` tries every cut of the line's end.
`TestLongScrollIDIsCompressedAfterFinalization` covers the first fix.

**Cost.** One search for the end of each request line. A compression per page of such a scroll, and a new form of the id, which `99148f8` refuses.
