# Second reading of the changed tests

This review is model-labelled. A model that had written none of the changes read every hunk that removes or changes a line of a test, a checker or `chaos` between `99148f8` and `9c49b42`.
It ran only the endpoint test; the other verdicts come from reading. No test file was deleted, and no seed was replaced.

## Looser, and restored

`TestEndpointsUnderConcurrentChanges` got `--failure-timeout=1m` after one failure on a starved machine, so it no longer noticed a request that stalls heartbeats.
With the default it passed 10 of 10 runs at load averages of 40 to 85. `TestTimedEndpointsUnderConcurrentChanges` now runs it that way, in about 10 s. The other form stays for the steps that share their cores.

## Looser in one respect, for a reason

| Test | What is looser | Reason |
|---|---|---|
| `TestTimedSurvivorBehindIsResynchronized`, `TestTimedSurvivorAheadIsResynchronized` | No other package runs beside them | [Starvation broke their precondition](../bugs/intermittent-resynchronization-tests.md). Limits and workload are the same |
| `TestSaturationLosesNothing/burst` | It runs for 4 s instead of 1 s | It must now recover in that time, which was not checked before. Its pause is four times as long too |
| The audit's `waitUntilHealthy` | During the load, nodes may be healthy at different times | Clients keep creating indices. It now accepts fewer problems, and after the load none, in one pass |
| The audit's `recover-cluster` | No index is created before it | It no longer accepts data loss. `recover-cluster-during-creation` has the old workload, and accepts fewer risks |
| `TestTornLogTail` | It restores an earlier `log.synced` | The old test was wrong: it tore a synced batch, which [is damage](../bugs/last-log-batch.md). `TestMissingPageIsTornTailOnlyInUnreportedBatch` covers both cases |
| `TestBitFlipsAreRepaired` | It waits for the new ids | Every copy must now be replaced, instead of any one |
| The simulator's `isStranded` | It accepts one more shard that waits for an operator | [The alternative was a silent loss](../bugs/failing-simulator-seeds.md). The guarantees state this cost. It uses the product's `IsWitnessFor`, so it cannot notice that this function refuses too much |
| The simulator's `hasResultSince` | Before cluster version 4, a retried conflict may lack its version | Those entries store no such result. The order of results is now checked too |
| `TestFailedSnapshotIsAProblem` | The snapshot names one index | A deleted index [now fails a snapshot](../bugs/index-deletion-fails-whole-snapshot.md) only if no other remains |
| `TestFormerMemberNeedsAnEmptyDisk` | It waits for the voters | That is a precondition of the removal, which it now also repeats |

## As strict or stricter

| Test | Verdict |
|---|---|
| The audit's other checks | Stricter: the order of a key's items, versions after an expiry, the feed's 413 and erasure under load |
| `tests/upgrade` | Every check still runs for `4e7be89`, and those that apply also for `99148f8` |
| `TestRecoveryFromMistakes` | Stricter: it adds later writes and a long number. It follows today's manual; three new tests import without a flag, as the released one does |
| The simulator's faults and consensus | More faults: old disks in different shards at once, and changes of voters. `corrupt-copy` damages all of a node's copies |
| The simulator's retention | Stricter at cluster version 4 for time without a retention. It allows an expiry that the old reset of ages forbade, as [the documented rule](../bugs/shortened-retention-is-late.md) now does. `retention_set_again` keeps the old rule |
| `hazard_11_clocks` | Stricter: "unavailable" forbids the write, and "unknown" did not |
| The mutation that keeps cursors valid | It uses the unfinalized scenario, because term starts now hide it in the other |
| `tests/endpoints` | Stricter: no refresh before a node's login, a bound on stale answers, and no 503 within an applied group |
| `tests/operations` | Stricter: later writes, and a comparison of the copies |
| `tests/clients/scroll_test.go` | The same failures and checks, and one more test |
| `chaos` | It adds hung disks and a lack of descriptors during a start. A start with failing reads has 60% of `bad-disk-start` instead of 75% |
| `FuzzReceiveFrame` | The old one was wrong for a frame with grants, whose payload follows them. The comparison is still exact |
| `getLiveHeapSize` | The old one counted pooled buffers as live. The limit is the same, and a retained connection survives both collections |
| `TestDocumentedVoidingAndErasure` | Stricter: the search cluster must end without deleted documents. Its proxy only models OpenSearch's rules |
| The salvage tests | Exact comparisons, with the new members |
| The other unit tests | New signatures, version numbers, or results that a fix changed on purpose |
