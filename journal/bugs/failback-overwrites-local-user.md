# A failback replaced the old site's own user with a namesake

**Found by** a model-run test of the connectors. Each site had its own `reports`. After a failback, the other site's password and wider grants applied at the old site.

**Cause.** Users had no identity, so every user that was older than the last copy counted as copied.

**Fix.** A user's stamp names the cluster that created it, and a merge never replaces a live user with an unrelated one. See [the design](../user-stamps.md).

**Test.** `TestFailbackOfAnotherIndexRevokesAnAdministratorAndKeepsANamesake` and `TestMergeKeepsAnUnrelatedUserOfTheSameName`.
