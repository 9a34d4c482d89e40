# The resynchronization tests failed on busy cores

**Found by** a model-run repetition of the test suite.

**How it showed.** `TestSurvivorBehindIsResynchronized` and `TestSurvivorAheadIsResynchronized` failed now and then.

**Attempts.** Steady load does not show it: 42 runs passed with six clusters on two cores, 18 of them partly beside six busy loops. With 60 busy loops for 1.5 s in every 5 s, one of 16 runs failed:
`promoted_behind_primary` was -3,510.

**Cause.** While the lag was building up, the starved primary missed its heartbeats. The leader, which has the default failure timeout, declared it down and promoted a replica, as it
should. The scenario then killed a node that no longer had the lead. The test's precondition had failed, and not the store.

**Failed fix.** With `--failure-timeout=1m` on the controllers, several runs did not end within their time, and one promotion took 14.6 s. That would also have changed the test's timing.

**Fix.** Both tests are now `TestTimed*`, which CI runs with no other package beside them, like the other tests that need the default failure timeout. Their limits, workload and assertions are unchanged.
They can still fail on a machine that starves them.

**Cost.** They lengthen CI's timed step.
