# Documents outlive a shortened retention (open)

**Found by** a model-run test of the storage. After a change from 10 m to 40 s, documents were readable 70 s after their write instead of at most 45
s. Setting `null` and then the retention again has the same effect.

**Cause.** Documents have no timestamps. A partition spans a sixteenth of the retention under which it was written, and expires as a whole once its
newest document may. Setting a retention after `null` resets all ages, instead of leaving out only the time without one.

**Why it is open.** For stored data, nothing records when a document was written within its partition. Expiring a partition sooner would remove
documents before their retention, which is a loss; expiring it late is not. New data would need times and document counts for ranges within a
partition, which changes log entries and manifests. Keeping ages over a `null` needs a change of `cluster.Apply` at a new version. I read the code for
both, and built neither.

**Effect.** Documents that were written before the change can stay for up to a sixteenth of the old retention longer. Later documents are not
affected.

**Expected to fail.** `tests/knownbugs/testdata/storage/shortened-retention-is-late/repro.py` shows what remains.
