# The tail deletes a document for which the promoted site has answered a create with 409 (open)

**Found by** a model-run test of the standby site. The old site had deleted the key within the lag. The client took its document for stored, and the tail listed no conflict. The bug is open.

**Cause.** A merge recognizes a later write by its entry, and a refused create logs none.

**Attempt.** Commit `e16c7797` logged the record again, as for a no-op update, and passed the script and its unit test. `TestFailoverAndFailback` then showed documents with an empty source:
the lookup of a create loads none. The commit is reverted.

**What a fix needs.** The lookup must load and reserve the source of a create while a tail is pending, also if the promotion arrives between the lookup and the evaluation.
Scanners resend creates after every failover, and the shard cannot tell a resend from a new create. So the old site's later changes of those keys would become conflicts, which that test forbids today.
