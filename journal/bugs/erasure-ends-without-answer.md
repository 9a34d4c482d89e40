# The erasure's loop ended when the search cluster did not answer

**Found by** a model-run test of [the fix](erasure-leaves-search-copy.md) that added the loop. OpenSearch 3.5.0 restarted meanwhile. `curl` printed connection errors, the commands ended with status 0,
and a segment kept the document. After a proxy's 503 without a body, nothing is printed.

**Cause.** `jq -e` of version 1.6 exits with 0 on empty input.

**Fix.** The filter reads the response with `input`, which fails if there is none. The loop then outlasted the restart, and left no file with the document.

**Elsewhere.** No other documented command uses `jq -e`.

**Test.** The proxy of `TestDocumentedVoidingAndErasure` now answers one request with an empty 503. With jq 1.6, the test failed without the fix.

**Cost.** That test takes 10 s longer.
