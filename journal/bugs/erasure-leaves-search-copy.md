# Erasing a customer left the documents in the search cluster's files

**Found by** a model-run test of the clients and connectors, against OpenSearch 3.5.0. The manual's commands reported no failure, but two segments still had the recipient's name. `99148f8` has the same commands.

**Cause.** `only_expunge_deletes` skips a segment with under 10% of deleted documents, and keeps those that a replica may still need. The test had used a second syncset index as the search cluster, which has neither rule.

**Fix.** The procedure sets `expunge_deletes_allowed` to 0, and merges until the index reports no deleted document. The consumer is stopped meanwhile, since its updates would add more.

**Test.** `TestDocumentedVoidingAndErasure` now has a proxy with both rules, and fails with the earlier commands. On OpenSearch 3.5.0 with one node, the new ones took 32 s and left no file with the name.

**Cost.** The search index lags during the erasure, and every segment with a deletion is rewritten.
