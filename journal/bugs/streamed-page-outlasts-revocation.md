# A deleted user received later documents in a streamed page

**Found by** a model-run test of the fixes. A user started a scroll as elasticdump, and stopped reading. It was deleted, and then received a document that was written 5 s later.
A change of users is promised only for the next request, but a slow reader could extend this one by a minute per part. It was an unreleased regression of [the streamed pages](elasticdump-size-truncates.md).

**Cause.** Each part is a new read, but used the grants from the start of the request.

**Fix.** Each part is authenticated like a request. A refusal ends the connection, so the page is incomplete.

**Elsewhere.** No other response is streamed. A long poll of the feed keeps its grants until it returns.

**Test.** `TestStreamedPageEndsWhenItsUserIsRevoked` fails without the fix.

**Cost.** One cached password check per part.
