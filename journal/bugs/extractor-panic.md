# A panic while parsing a stored document would have ended all of its copies

**Found by** a model-run reading of the code. No such document is known.

**Cause.** Flushes, merges, query workers and the evaluation of updates parse stored documents outside of any `recover`, and every copy repeats that after a restart.

**Fix.** `Extractor.VisitValues` turns a panic into an error. The document then gets an overflow posting, so no search misses it, and a search that reads it fails with its id. An update of it gets a 503 and is not applied. The HTTP server already recovered, also in streamed responses.

**Test.** `TestPanicInTheExtractorGivesAnOverflowPosting` in `internal/query/postings`, and `TestUpdateOfAMalformedDocumentIsNotApplied` in `internal/core/document`.
