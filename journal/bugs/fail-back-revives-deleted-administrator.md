# A failback revived a deleted administrator at both sites

**Found by** a model-run test of the manual. A user with `admin:*` was deleted at the promoted site. After the documented failback its password worked at both sites, and no output named it.

**Cause.** Without a record of the deletion, a failback had to guess which of the old site's users to take over. It exempted all administrators, so that no site lost its own.

**Fix.** A deletion leaves a tombstone for that user's identity, which every merge applies. Only a site's last administrator waits, and is named. See [the design](../user-stamps.md).

**Test.** `TestFailbackOfAnotherIndexRevokesAnAdministratorAndKeepsANamesake` and `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation`.
