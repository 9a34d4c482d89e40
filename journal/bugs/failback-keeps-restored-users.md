# A failback revoked nothing at a site whose users came from a snapshot

**Found by** a model-run test of the connectors. A deleted user could still write at the old site after the move back.

**Cause.** A restored user kept the `change_version` of the snapshot's cluster, which the failback compared with versions of the new one.

**Fix.** Stamps mean the same in every cluster, so a restored user keeps its identity. At version 5 a restore now resets the versions and the owner. See [the design](../user-stamps.md).

**Test.** `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation`, whose steps include restores.
