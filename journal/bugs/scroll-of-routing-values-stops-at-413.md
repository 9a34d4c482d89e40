# A scroll of several routing values could not pass large documents

**Found by** a model-run test of the API. With documents of 12 MiB and `--memory-budget=64MiB`, a page of one hit got a 413.

**Cause.** Each routing value returned the sources of up to three hits. The search read the hits first, and then only the page's sources, after a result that was too large for a shard, but not after one that was too large for the request.

**Fix.** It does so after a 413 too, and also if the other hits leave no memory for the response.

**Test.** `TestScrollOfRoutingValuesPassesLargeDocuments` in `internal/httpapi`.
