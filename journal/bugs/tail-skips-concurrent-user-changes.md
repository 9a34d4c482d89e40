# The tail skipped password changes that overlapped another change

**Found by** a model-run test of the connectors. With 60 clients that rotated passwords through four nodes, one to three revoked passwords worked after the tail, and the failback copied them to the old site.

**Cause.** The planning node set `change_version` from its own state. If another change committed first and was replicated, the later change looked sent.

**Fix.** The state machine stamps a change when it applies it, and the tail compares stamps instead of versions. It also sets `change_version`, for standbys at version 5. See [the design](../user-stamps.md).

**Test.** `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation` and `TestVersionsOfAUserAreThoseOfTheCommit`.
