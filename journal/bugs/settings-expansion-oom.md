# A forbidden request of 0.9 MB exhausted the memory

**Found by** model-run tests of the limits, and a model-labelled review. Any user could take a process past 4 GiB.

**Cause.** Flattening copied a parent's name for each member, before the authorization and without a charge.

**Fix.** Index creation, `_settings` and `_mapping` authorize before they parse. Flat names are limited to 4 MiB, also for templates, repositories and cluster settings.
An administrative body above 16 KiB is charged 64 times its size, up to half of the available budget.

**Test.** `TestNoRouteExpandsItsBodyWithoutBound` failed without the fix.

**Cost and remaining work.** Concurrent large administrative requests can get 429.
