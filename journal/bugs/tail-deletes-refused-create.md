# The tail deleted a document for which the promoted site had answered a create with 409

**Found by** a model-run test of the standby site. The old site had deleted the key within the lag. The client took its document for stored, and the tail listed no conflict.

**Cause.** A merge recognizes a later write by its entry, and a refused create logged none.

**Fix.** From cluster version 6 on, the first such create of a replicated key logs the record again while the tail is pending. A repeated attempt that finds this entry answers 409 again.

**Test.** `TestRefusedCreateOfAReplicatedKeyIsLoggedOnceWhileTheTailIsPending` failed without the fix.

**Cost.** If the create was only a resend, the old site's deliberate deletion or change becomes a listed conflict. The shard cannot tell the two apart. The record also appears in the feed again, and starts a new retention period.
