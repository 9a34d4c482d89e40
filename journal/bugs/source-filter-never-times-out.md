# A source filter used a core for minutes

**Found by** model-run tests of the limits and of the clients. A document with a long name over many members made a wildcard filter ignore its timeout.

**Cause.** The filter matched the whole path again for each member.

**Fix.** `pathMatcher` keeps the automaton's state for each level, so it matches each name once.
It gave the old filter's output for 150,000 random documents, with source and response patterns.

**Test.** `TestFilterScansEachNameOnce` failed without the fix.

**Cost and remaining work.** The filter still checks no deadline. Its time is the size of the names times the number of active wildcards.
