# Users within the documented limits exceeded the default budget

**Found by** a model-run test of the limits. 99,500 users with the same 100 grants took a node to 1,370 of 1,024 MiB.

**Cause.** Every process decoded every grant of every user. Only the users, and the grants of one user, were limited.

**First fix.** A change that grows all grants beyond 160 MiB, at 128 bytes each plus their text, gets 400. Some limit is unavoidable: 100,000 distinct lists of 100 grants can have 5 GB of text.
But it refused that workload after 12,000 users, although `99148f8` documents it, and a fleet's users do have equal grants.

**Second fix.** Users with equal lists of 8 or more grants share one slice, and the limits count it once. Sharing in memory alone was not enough, because a snapshot still had 130 MB, twice a frame. So a large snapshot has each list once.
Lists with an `admin` grant are never shared, since the redaction for gateways reads each record alone. The list of users, of 110 MB here, is reserved in the budget.

All 99,500 users are now accepted. The restarted node peaks at 112 MiB and uses 0.1 cores, and the controller peaks at 410 MiB instead of 2 GiB. With those users a gateway started, an emptied controller
caught up, `recover-cluster` succeeded, and a new cluster restored them from a backup, once each.

**Tests.** `TestGrantsOfAllUsersAreLimited`, `TestUserBeyondTheGrantLimitGets400` and `TestDistinctGrantListsAreLimitedInVersion4` cover the limit. `TestEqualGrantListsCountOnceFromVersion4` and
`TestSnapshotHasEachSharedGrantListOnce` fail without the sharing, and `TestRestoredUserGetsTheSharedGrantsOfTheSnapshot` if a restore does not expand the lists.

**Cost and remaining work.** One new limit. The node checks it, so concurrent requests and restored users can exceed it. Lists count once only from cluster version 4 on. `User.grants_from` is new, and
`99148f8` would restore such a user without grants; it appears only if the repeated lists exceed 4 MiB. `GET /_syncset/users` can now get 429 or 413.
