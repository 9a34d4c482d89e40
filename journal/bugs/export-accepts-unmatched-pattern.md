# `export --from-opensearch` succeeded with a pattern that matched no index

**Found by** a model-run test of the clients, as a lead. A mistyped pattern gave an empty export and exit status 0.

**Cause.** OpenSearch 3.5.0 answers such a search with 200, no hits and `_shards.total` 0. Only a plain name gets a 404.

**Fix.** A first page with no hits and no shards is an error. An existing empty index still gives an empty export, and so does a list of patterns of which only that one matches. All three cases were run against OpenSearch.

**Test.** `TestExportFromOpenSearchRequiresAMatchingIndex`, seen to fail without the fix.

**Cost.** A script that exported a pattern without a match now gets exit status 1. Servers are unchanged.
