# The search consumer kept a deleted key

**Found by** a model-labelled review, and reproduced by a model-run test. Killed on a shard's first page, it kept and billed a scan whose deletion was
purged while it was down.

**Cause.** It committed its rows before it sent them, and its cursor afterwards. The saved cursor of that shard was still the zero cursor, which
ignores purges.

**Fix.** Rows, cursor and an outbox commit together, and the outbox is sent afterwards, also at a start. A repair now saves its cursor with each page
too, and records the keys that it must still fetch. Refetching the rows ahead of the cursor would have taken an expiry for a deletion.

No rows precede their cursor any more, so a start without a cursor no longer fetches all keys.

**Test.** `TestSearchConsumerCommitsItsRowsWithTheirCursor`, which I saw fail without the fix.

**Cost.** The search consumer writes each source to its database once.
