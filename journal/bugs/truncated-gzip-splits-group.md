# A truncated gzip body stored half of an atomic group

**Found by** a model-run test of the clients and connectors. A `_bulk` of several gzip members ended between two of them, before its `Content-Length`, and got 200.

**Cause.** The server's body stream reports an early end as EOF. Only uncompressed bodies were compared with the header.

**Fix.** The decompressor reads through a reader that turns an early EOF into an error.

**Elsewhere.** Uncompressed and chunked bodies were already refused. A gzip file that `import` reads has no outer length.

**Test.** `TestGzipBodyThatEndsBetweenMembersStoresNothing` fails without the fix.

**Cost.** One allocation per compressed request.
