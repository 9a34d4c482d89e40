# Waiting requests kept uncharged pooled buffers

**Found by** a model-run test of the limits. Feed polls took 1,343 of 1,024 MiB.

**Cause.** A request inherited up to 4 MiB of buffers from an earlier one, and was charged only for the bytes that it used.

**Fix.** Inherited capacity above 16 KiB has its own limit, a quarter of the request budget. Beyond it, a request starts without buffers.

**Test.** `TestInheritedBuffersAreBounded` failed with the limit disabled, but passed without the server's call of it.
`TestServerChargesInheritedBuffers` failed in both cases.

**Cost and remaining work.** Two atomic additions for a request that inherits a large buffer.
