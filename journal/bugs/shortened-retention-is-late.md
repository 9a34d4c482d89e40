# Documents outlive a shortened retention

**Found by** a model-run test of the storage. After a change from 10 m to 40 s, documents were readable 70 s after their write instead of at most 45
s. Setting `null` and then the retention again had the same effect.

**Cause.** Documents have no timestamps. A partition spans a sixteenth of the retention under which it was written, and expires as a whole once its
newest document may. A retention after `null` reset all ages.

**Fixed: `null` and back.** From cluster version 4 on, a removal starts an age pause, which ends at the first tick with a retention. An index keeps its last eight pauses, and the oldest of them resets the ages.
A removal during another pause, or before the finalization, still resets them. Both only delay an expiry. The script with `--pause` now reads for 43.1 s.
`TestOnlyTimeWithARetentionAgesDocuments` and the scenario `retention_removal_keeps_ages` fail without the fix. The simulator's checker now subtracts such a pause instead of restarting the ages.

**No fix is possible for stored data.** Take two runs that write one document into the same partition, at its first and at its last second. Their logs, manifests and cluster states are equal.
After the change, the promise requires the first to be gone while the second must still be there. Late expiry is the choice that loses nothing.

**Failed attempt for new data.** I closed a partition every 2 s whatever the retention, with a tick every 0.5 s. The script passed, with 42.1 s. But a retention of 30 days would then have 1.3 million partitions per shard instead of 16,
each with its own files and a place in every lookup, and a change to 10 s would still be late.

**Second failed attempt.** I also joined neighbouring partitions once their span was below a sixteenth of their age, which serves every later retention. The script passed, with 42.5 s.
But with a retention of 90 days, 100 s of writes to 20 shards took 3.4 times the CPU and left 917 files instead of 72, and lookups of absent keys took 1.8 times the CPU.
By calculation a shard would end with 314 partitions instead of 16, and rewrite each document 16 times more. Every index with a retention would pay that, so it was not committed.

**Rejected.** Deleting the overdue documents one by one would put deletes into the feed, and a consumer would stop billing them. Times in the primary's memory would not survive a handoff, and a partition spans days.

**Not built at first.** Times and document counts for ranges within a partition, merged as they age, would need about 250 ranges per shard. Each needs a stamp from a barrier, so 3,000 busy shards would log several
thousand stamps per second. The engine would also have to expire a part of a partition.

**Fixed** from cluster version 5 on by [time marks](../time-marks.md), which are those ranges with one barrier per node. The script now reads for 41.5 s.
The scenario `retention_shortened` and `TestShortenedRetentionExpiresEveryDocumentWithinAnEighth` replace it. Documents from before `finalize-upgrade` can still stay for up to a sixteenth of the old retention longer.
