# A snapshot after the removal of a retention lost the documents' ages

**Found by** a model-run test of the core. A document was 24 s old when its retention of 30 s was removed. After a snapshot, a restore and the same retention again, it expired after 31 s instead of 7 s.

**Cause.** A snapshot stored the age zero for every index without a retention, and a restored index reset its ages at its first retention.

**Fix.** A snapshot stores the ages that the index kept at the removal. The restore has `keeps_ages`, so its age pause lasts until there is a retention again.

**Not chosen.** Keeping the ages of every restored index without a retention: the stamps of an index that never had one must not count.

**What remains.** A restore that itself drops the retention, or one before `finalize-upgrade`, still resets the ages, which only delays expiry.

**Tests.** `TestRestoredIndexContinuesTheAgesOfARemovedRetention` and a new case of `TestSnapshotStampsExcludeAnAgePause` failed without the fix.

**Cost.** One field of the state, from cluster version 4 on.
