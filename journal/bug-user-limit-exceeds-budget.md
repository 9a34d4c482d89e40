# Users within the documented limits exceeded the default budget

**Found by** a model-run test of the limits. 99,500 users with 100 grants each took a node to 1,370 of 1,024 MiB.

**Cause.** Every process decodes every grant. Only the users, and the grants of one user, were limited.

**Fix.** A change that grows all grants beyond 160 MiB, at 128 bytes each plus their text, gets 400.
The same workload is now refused after 12,000 users, and the node peaks at 219 MiB. A cluster above the limit can still change passwords and remove grants.

**Test.** `TestGrantsOfAllUsersAreLimited` failed with the comparison disabled, but passed without the route's call of it.
`TestUserBeyondTheGrantLimitGets400` failed in both cases.

**Cost and remaining work.** One new limit. The node checks it, so concurrent requests and restored users can exceed it.
