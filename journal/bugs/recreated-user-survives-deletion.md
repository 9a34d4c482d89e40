# A user that was created again after a failover survived its deletion

**Found by** a model-run test of the standby site. The old site's namesake kept working, and a later move brought it to the site that had deleted the user.

**Cause.** The two creations were different users, and the deletion revoked one.

**Fix.** The tail revokes and names a user whose creation was unsent, if the promoted site has created a namesake since the promotion. A first version took any namesake, which `TestFailbackOfAnotherIndexRevokesAnAdministratorAndKeepsANamesake` refused. A standby records each copy that shadows a new user, so that one does not count as unsent.

**Test.** `TestTailRevokesAnUnsentUserThatTheNewSiteHasCreatedAgain`.
