# The tests on a busy machine

A CI run failed while its host stole 48% of the CPU time. We emulated that on 8 cores, with about 12 clusters at a time, and ran the long tests, the upgrade, the race detector and the timed tests.
`tests/scenarios`, the simulator, `internal/core` and `internal/wal` were not part of this.

- **Pauses.** A freezer cgroup stops all processes for 100 to 500 ms every 1 to 8 s, and each single process every 4 to 30 s. Unlike SIGSTOP, that does not interfere with a test's own pauses.
- **Contention.** A process with nice -20 takes half of each core, in bursts of about 40 ms. It found more than the pauses did.

| Test that failed | Cause | Change |
|---|---|---|
| `TestControllerWithSlowDiskTakesOverIfTheNodesReachNoOther` | [A new leader handed over too early](../bugs/slow-leader-hands-over-to-unreachable-controller.md#a-new-leader-did-the-same). Then 3 of 36 runs still failed, because each pause started an election, which restarts the takeover's 3 s | The product is fixed, and the test's election timeout is 750 ms. 54 of 54 pass |
| `TestElectionWithASlowVoterSucceedsWithoutRetries` | It also counted the elections after the winner had lost its lease in a pause | It counts up to the first won one. 36 of 36 pass, and all 36 fail without `checkPreVote` |
| `TestUpgradeRollBackAndFinalizeUnderLoad` | The leader had no session of the paused gateway, probably after an election, so the refusal named only its host | It accepts the host for a paused gateway |
| `TestCopyRemovedBeforeTheLogStartContinuesFromALogCopy` | A replica was out of sync when the test listed them, and it panicked | Tests that select replicas use `RequireAllCopies` |
| `TestRebuildResumesAfterTheTargetIsKilled` | Up to 2.2 MB were in the socket's buffers at the kill, against 0.1 MB on an idle machine | The limit of 10% excludes what was sent but not staged |
| `TestSlowNodeProcedureKeepsLaterWrites` | No verdict came in 90 s. By the code, the leader gives none while most nodes are short of CPU time | After 45 s it continues without one, if the test's process has been short of CPU time |
| `TestLogCopyIsReportedRestartedAndReplaced` | [An open bug](../bugs/fetched-log-is-trimmed-before-promotion.md) | The returning nodes keep their logs |
| `TestTimedRunKeepsPromises` | Consecutive pauses lasted longer than the requests' timeout of 1 s | None, because that bound is its subject. It passed twice under contention |
| `TestSixControllersSurviveAZoneLossAndARollingRestart` | With each process paused every 4 s, nodes were rightly declared slow, and one stayed slow for the rest of the 90 s | None. It passed in the three milder runs |

Under contention, `chaos` with the race detector needed up to 42 s of its 90 s to become green with equal copies.

The takeover test passes without `suspendElections`, both with the old election timeout and with the new one. So it does not check that mechanism.
