# An accepted group blocked the feed with 413

**Found by** a model-run test of the known issues. With a budget of 256 MiB, 16 updates of 2 MB documents made every later request for that shard
fail.

**Cause.** A page from the log has whole groups, of up to 32 MiB whatever the budget is, and nothing fell back to key order.

**Fix.** If the group can never fit, the shard is read again in key order, where a routing value may continue on the next page. The read asks for that
by raising its `IgnoredSeqNo` by one, which a primary of `99148f8` understands, and the reader itself refuses a removal at that `seq_no`. Opening the
window in the reader would have needed the term of its end.

A shard that fails after it was given the whole page now returns the page to the others. Cluster version 2 has no `IgnoredSeqNo`, and needed
[its own fix](large-group-blocks-feed-at-version-2.md). The audit accepts the 413 only in an upgrade from that version.

**Test.** `TestFeedPassesAGroupThatExceedsTheMemoryOfARequest`, which I saw fail without the fix.

**Cost.** Such a group arrives on several pages.
