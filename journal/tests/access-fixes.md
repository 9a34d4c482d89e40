# Test of the fixes of logins, certificates, commands and polling

A model-run test of the four commits up to `60c334e`, on real processes.

**Found and fixed.** Polling [filled a slow link](../bugs/polling-floods-slow-gateway.md), and [never ended on a removed node](../bugs/removed-node-fetches-forever.md); both were regressions.
[A paused first URL](../bugs/changes-stop-at-silent-first-url.md) failed commands, as in `99148f8`.

**Passed.** Passwords with NUL bytes and of 71 to 73 bytes; the lockout script; expiry and renewal of certificates in a mixed cluster; commands with a paused controller;
`recover-cluster` with a cut-off node and gateway; a gateway that loses the leader's large packets; checked histories under partitions, kills and drains, without a violation.
Without a controller, 60 idle nodes used 5 to 8% more CPU time and up to 8% more connections (two runs, one with both releases). 150 nodes and a rollback were not tested.

**Open.** A gateway does not log a forced write that it refuses because the user is an administrator.
If only the leader is unreachable from the workstation, `status --controllers` says that no copy can be promoted (seen once).

**Changed tests.**
- "ignore a gateway's newer state version" became weaker: polling hides the removal of `searchForState` alone. `TestGatewayWithNewerVersionStartsSearchWithoutPolling` now fails on that removal.
- "give two gateway processes one incarnation" is sound. It is detected, and its added patch alone causes no violation. `TestGatewaysLeaveNoRecordAndKeepTheirIncarnation` also requires distinct incarnations.
- The retry after a 503 weakened every test that uses the client of all nodes, because a second node could hide the first one's 503. That client returns the first response again.
- `TestExpiryTimeIncludesTheAuthority` and `TestMetricsHaveObservedValues` are stricter. By reading, no new test depends on the machine's speed.
