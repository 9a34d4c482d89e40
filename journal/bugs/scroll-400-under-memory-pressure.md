# A valid scroll request got 400 after it had waited for memory

**Found by** a model-run test of the clients and connectors.

**How it showed.** With 40 slow readers of large pages, a third of the continuations got `400 [sort] in a scroll request is not supported`.

**Cause.** A request that the memory budget refuses waits, and its handler runs again. `handleScroll` had replaced the call's body by that of the original search, so the
second run parsed the search as a scroll request.

**Fix.** The request is parsed once. Only the page is read again, each time from a copy of the scroll's state.

**Elsewhere.** No other handler calls `RestoreRequest`.

**Test.** `TestScrollContinuesAfterWaitingForMemory` gets 400 without the fix.

**Cost.** None.
