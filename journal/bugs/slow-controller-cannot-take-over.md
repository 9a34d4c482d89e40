# A controller with a slow disk lost every election after a handover

**Found by** a model-run test of the fixes, also on `ba7de9f`. The nodes reached only a follower whose syncs took 300 ms. The leader handed over to it every 6 to 7 s, and another controller won each time.
Nothing failed over: after a primary's crash, a write got 503 after 20 s. No write was at risk.

**Cause.** The successor needs six syncs to store its term and its vote. The others lost their leader meanwhile, and elected one of themselves. That reset [the backoff](slow-controller-disk-prevents-election.md), so it never grew.

**Fix.** If the successor's measured syncs are slow, the leader first asks all voters to start no election for twelve times that latency, and at most 8 s. A later leader's first request ends the wait.
One handover then sufficed, and the write took 1.4 s. With five controllers and syncs of 600 ms it took 2.5 s.

**Wrong at first.** The leader kept checking during the wait, found no healthy successor, and declared the nodes down. That entry made the successor's log outdated, and the write took 12 s. The leader now waits too.

**Not chosen.** Letting only those wait that have granted a vote. Raft's library asks some voters only after it has stored its own.

**Elsewhere.** The other handovers do not depend on one particular successor.

**Test.** `TestControllerWithSlowDiskTakesOverIfTheNodesReachNoOther` failed without the fix, but now passes without it, after up to four handovers.
`TestLeaderSuspendsTheElectionsOfEveryVoter` fails if the voters are not suspended. No test fails if a handover omits the call.

**Cost.** The call `PEER_CALL_SUSPEND_ELECTIONS`, from cluster version 4. If the leader or the successor fails during such a handover, the next election is delayed by up to 8 s.
