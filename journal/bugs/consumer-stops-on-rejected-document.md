# One rejected document stopped the search consumer for good

**Found by** a model-run test of leads. After a `mapper_parsing_exception`, every run exited at the same page, even once the document was corrected.

**Cause.** An item's 400 ended the process before it saved its cursor.

**Fix.** The consumer logs the document, deletes its earlier version from the copy, lists it in `rejected_documents`, and continues. A 400 that
concerns the whole index fails that deletion too, so the consumer then stops and skips nothing.

It also exited on a 408, which it now retries. Both were tested against a mock, not against OpenSearch.

**Test.** `TestSearchConsumerContinuesAfterARejectedDocument` and `TestConsumerRetriesARequestTimeout`, which I saw fail without the fix.

**Cost.** A rejected document is missing from the copy until it is written again.
