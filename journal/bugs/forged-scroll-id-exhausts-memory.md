# Twelve altered scroll ids of 5 KB crashed a node

**Found by** a model-run test of searches. An id whose parameter `sort` had 2 million elements took 300 MiB for each request.

**Cause.** The restored search skipped the limits of a URL and of a body, the loop over `sort` had no limit of its own, and only the id's text was reserved, not its decoded lists.

**Fix.** `decodeScrollID` reserves memory for each byte and each element before it decodes them, and refuses a search that no request could have had. The loop stops after nine clauses.

**Test.** `TestAlteredScrollIDIsNotExpanded` in `internal/httpapi`, and `tests/searchfuzz`.
