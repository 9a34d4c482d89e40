# Merging two ranges removed expired scans from the bills

**Found by** a model-run test of leads. After `SHARDS=0` and `SHARDS=1`, a start with `SHARDS=0-1` emptied the invoices.

**Cause.** The wider range had no cursor, so the consumer fetched every key again, and took each expiry for a deletion.

**Fix.** The consumer takes the cursor that was saved last for any of its shards, and refuses to start if that does not cover them all. This also
refuses the return to a range after its split, whose cursor is outdated. Cursors are opaque, so it cannot merge them.

**Test.** `TestConsumerRefusesToMergeRanges`, which I saw fail without the fix.

**Cost.** None. The manual never offered a merge.
