# Import stayed on an isolated node

**Found by** a model-run test of the clients.

**How it showed.** With the first of three URLs isolated from its cluster, the import failed after `--retry-timeout`.

**Cause.** The client changed the node only after a transport error or status 503. An isolated node answers `_bulk` with 200, and a 503 per item.

**Fix.** `retryOperation` selects the next URL after every transient failure.

**Elsewhere.** `_mget` reports failures per item too, and uses the same retry loop, as do `export` and `changes`.

**Test.** `TestImportLeavesANodeThatFailsEveryItem` fails without the fix.

**Cost.** None.
