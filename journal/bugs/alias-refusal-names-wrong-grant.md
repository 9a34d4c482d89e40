# A 403 through an alias named a grant that would not help

**Found by** a model-run trial of the manual. A scanner that lacked `create` on the alias's new index was told that it needed `write` on the alias.

**Cause.** The message had the route's role and the requested name.

**Fix.** It now names both roles, and says that the grant must cover the alias's indices. It still does not reveal their names.

**Test.** `TestRefusalThroughAnAliasNamesTheMissingGrant`.
