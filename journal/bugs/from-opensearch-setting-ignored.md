# `from-opensearch` in a configuration file was ignored

**Found by** a [model-run test of the request fixes](../tests/request-fixes.md). The export asked OpenSearch for `/_syncset/export`, with the syncset cluster's password.

**Cause.** The [fix of that password's leak](export-sends-cluster-password.md) made the flag command-line only, so its key and its variable were skipped without an error.

**Fix.** `export` reads that flag from all sources first, and then the other flags.

**Test.** A new case of `TestExportFromOpenSearchSendsOnlyExplicitCredentials` failed without the fix.

**Cost and remaining work.** `export` reads its configuration file twice.
