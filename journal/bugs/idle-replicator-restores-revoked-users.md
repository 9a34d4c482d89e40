# An idle index's replicator restored the users of a source's disk images

**Found by** a model-run test of the connectors. The standby got back a deleted user and lost a new one, and the tail no longer reported the loss.

**Cause.** The standby mirrored whatever the source had, as long as one feed continued, and then recorded the older state as the copied one.

**Fix.** The standby keeps the revocations that it has received, and deletes a user only for a tombstone. It names the users that differ, lets its clients delete those that the source has lost, and remembers the loss for the tail. See [the design](../user-stamps.md).

**Test.** `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation`, whose steps include returns to disk images.
