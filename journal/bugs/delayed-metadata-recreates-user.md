# A delayed copy of the metadata could recreate a deleted user

**Found by** a model-run review; it was not shown on real processes.

**Cause.** The standby refused an overtaken read only if the later one had stored something. A user that was created and deleted between two stored copies left nothing to store.

**Fix.** The later read stores the tombstone, and no order of merges brings back what it revokes. See [the design](../user-stamps.md).

**Test.** `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation`, whose steps include copies of earlier states.
