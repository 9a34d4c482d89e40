# `elasticdump --support-big-int` runs out of memory on large documents

**Found by** a model-run test of the fixes. With 100 documents of 2 MiB and the default `--limit`, Node.js 20 aborted at its heap limit of 4 GiB. Without that flag, or with `--limit=4`, the dump completes.
It is a consequence of [the streamed pages](elasticdump-size-truncates.md): before them, a page ended at 8 MiB.

**Cause.** A page now has the `--limit` documents that the client asks for, and that flag selects a parser that needs over 20 bytes per character.

**Why syncset cannot prevent it.** In elasticdump 6.131.1, that flag only selects the parser of responses and the encoder of written documents. The search and scroll requests are the same with and without it, and show `--size` only if that is below `--limit`.
So one page size has to serve every dump. A page with fewer than `--limit` documents makes `--size` silently fall short, and a full one is what OpenSearch returns too.

| Way | Why it fails |
|---|---|
| Short pages, and make up for them later | The client stops after `--size` / `--limit` pages, which the server cannot know |
| Short pages with `terminated_early` and a failed shard, after which the client asks again | It discards that page's hits, and first reports the failed shard as an error |
| Compress or stream the page | The client parses the whole text at once |

This failure is visible and loses nothing, and a lower `--limit` avoids it. [The guide](../../docs/reference/change-feed.md#scroll) states it as a limit.
