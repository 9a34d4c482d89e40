# A truncated segment passed for intact without `log.synced`

**Found by** a model-run test of the storage fixes, which damaged one to three random files of a crashed node. With the newest segment truncated
and `log.synced` removed, an index was green with 9 of 20 documents.

**Cause.** Only [the sync marker](last-log-batch.md) showed that whole batches were missing at the end.

**Fix.** A segment's size is synced before its first batch, and always leaves space for the end record. A newest segment without that space now has a
gap, whatever the marker says. That also covers the first start after an upgrade, which has no marker.

**What remains.** Batches that turn into zeros, together with a lost marker, still look like batches that were never written. So does a cut in the
last bytes of a record header that is longer than an end record.

**Test.** The case "truncation and lost marker" of `TestDefectInLastSyncedBatchIsDamage`, which I saw fail without the fix.

**Cost.** A file that is truncated exactly at the end of its last batch counts as damaged, although it has lost nothing.
