# One document with a byte-order mark made `export --from-opensearch` fail

**Found by** a model-run test of the clients and connectors, against OpenSearch 3.5.0. Every export of 3,001 documents failed without naming the document. It was a regression of [another fix](export-accepts-non-search-response.md), and was never released.

**Cause.** That fix required each page to be valid JSON, but OpenSearch returns a `_source` as it was sent.

**Fix.** Only a page without hits must be valid as a whole. Each hit is validated when it is formatted, and the number of hits must still equal the total.

**Elsewhere.** No other command reads documents from OpenSearch.

**Test.** `TestExportFromOpenSearchAcceptsAByteOrderMarkAndNamesAnInvalidDocument`, seen to fail without the fix. The first case passes.

**Cost.** None: it saves a pass over each page.
