# A document that no node could return blocked the feed and the export

**Found by** a model-run test of the clients and connectors. Under `--memory-budget 128MiB`, updates grew a document to 15 MiB. A get, the feed of its shard and the export then got 413 for good.

**Cause.** A stored document is limited to 16 MiB, but a read reserves twice its size, which can exceed the limit of one request.

**Fix.** A read of one document may exceed that limit by twice 16 MiB. It is charged at most three quarters of the limit, so it runs beside small requests and never beside another like it.
That applies to a get, an `_mget` or search of one document, and the last attempt of a feed, scroll or export page.

**Not chosen.** Refusing the write cannot help with stored documents, or with a reader whose budget is smaller than the writer's.

**Test.** `TestDocumentAboveTheMemoryBudgetIsReadable` fails without the fix.

**Cost.** Below a `--memory-budget` of about 200 MiB, one read at a time can exceed the requests' share, by at most about 32 MiB.
