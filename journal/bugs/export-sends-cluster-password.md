# `export --from-opensearch` sent the cluster's password to OpenSearch

**Found by** a model-labelled walkthrough of the manual, in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** With the deployment page's variables set, an OpenSearch URL without credentials received the syncset administrator's name and password. With `--user`, it still received the password.

**Cause.** `SYNCSET_USER` and `SYNCSET_PASSWORD` are the defaults of every command's flags, also where `--url` is another product.

**Fix.** With `--from-opensearch`, the variables of `--url`, `--user`, `--password` and `--ca-file` are ignored. That flag was at first accepted only on the command line, which was [a mistake](from-opensearch-setting-ignored.md).
`bench --url` also sends them to any URL, but nothing tells it that the URL is another cluster's.

**Test.** `TestExportFromOpenSearchSendsOnlyExplicitCredentials` failed without the fix.

**Cost.** A script that passed OpenSearch's address or credentials in those variables must use flags or `--config`. Whoever has followed the manual should change the administrator's password.
