# A source filter with thousands of wildcards ignored the timeout

**Found by** a model-run test of what [an earlier fix](source-filter-never-times-out.md) left open.
A search with `timeout=500ms` and a pattern of 2,000 wildcards had no response after 5 s, on a document with 8 MB of member names.

**Cause.** The filter checked no deadline. Its time is the size of the names times the number of active wildcards.

**Fix.** All filtering of one request shares a `jsonvalue.Deadline`: `_source`, `filter_path`, `stored_fields` and the `_source` mapping, which had the same mistake. A read that reaches it gets a 503.
An applied write must not get an error, so its response omits `get`, or stays unfiltered. About 0.2 s of work is allowed after the deadline, so that a request that has waited for its whole timeout is still filtered.

**Tests.** `TestNoRouteExpandsItsBodyWithoutBound` sends such patterns to every route with a large body or documents, and `TestFilterThatTimesOutGivesNoPartialSource` checks the responses. Both fail without the deadline.

**Cost.** A counter per character of a filtered name.
