# The example consumer was stuck after a 413 of the search cluster

**Found by** a model-run test of the clients. The consumer exited, and did so again after every restart, so it billed nothing either.

**Cause.** It sent its whole outbox in one `_bulk`, and took a 413 as permanent. A page has up to 8 MiB and a refetch 32 MiB, and a proxy may allow only 1 MiB.

**Fix.** It halves the request after a 413. A single document that is too large is listed in `rejected_documents` and removed from the copy, like one that gets a 400.
A 413 for a single deletion stops the consumer, because the server then accepts nothing.

**Elsewhere.** `_mget` and `syncset import` already halve their requests. The consumer no longer parses the body of a 413, which may be HTML.

**Test.** `TestSearchConsumerSplitsARequestThatIsTooLarge` fails without the fix.

**Cost.** The refused requests. A server that closes the connection without a readable 413 looks like an outage, and is retried.
