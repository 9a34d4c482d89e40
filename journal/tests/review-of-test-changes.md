# Review of changes to fault tests

A changed fault test must stay as strict. This review is model-labelled, by a model that wrote none of the reviewed code. Its verdicts
come from reading, except where a run is named. It made the three fixes below, which [a second review](#second-review) covers.

## The simulator's corrections

| Correction | Verdict |
|---|---|
| One old disk, recovering copies included | Justified. Seed 37052 had two old disks in one shard, outside the fault model. No check changed. The limit is per cluster, so old disks in two different shards are not simulated |
| A seal may outlive a failed leader | Justified by the protocol: a primary voids only a seal that it meets. It narrows P5, as `docs/guarantees.md` says: an idle shard can be green and sealed, and then waits for the majority. The exemption was too broad, since one sealed shard skipped the P5 check of all shards. **Fixed:** unsealed shards are probed |
| Repair timers end with the faults (`59229f4`) | Justified: the timer changed the fault under test, and no limit changed. The partial partition that it produced is within the fault model; the relays that handle it have unit tests in `internal/node/links_test.go`, and are not simulated. The correction was incomplete: a restart timer (up to 4 s) could still restart a permanently crashed node or a stopped controller, and hide a failure. **Fixed** |

Seeds 0 to 19,999 pass with both fixes, with 2,027 checks without a majority and 2,863 with a failed node.

## Tests on real processes

No commit loosened a timeout or threshold, or changed a seed. These changed a workload or a check:

| Commit | Change | Verdict |
|---|---|---|
| `5b17eed` | The audit treats an unacknowledged index deletion as unknown, omits the two reads after it, and stops using the name | **Looser, after a failure.** It follows a narrower promise, which P5 forces and `docs/api.md` states. Acknowledged deletions are checked as before, and have a new test |
| `1dbc0e2` | A rebuild is detected by copy ids instead of by a snapshot | The old assertion was wrong, since a short log needs no snapshot. The new one concerns the damaged node, not any node. The data checks are unchanged |
| `c2d5d8e` | The audit has its own linearizability search | As strict: the same sequential model, its limit counts as a violation, and a test compares it with Porcupine |
| `6e51282` | Scenarios use 1 MiB log segments and 1 ms of timer slack | No check changed. Latency figures from scenarios are not those of the default configuration |
| `2516db3` | The resynchronization scenario sends bulks through a dedicated node | Justified: pacing kept the lag from forming. The required lags, 10,000 and 2,000, are unchanged |
| `69b1a33` | A scenario is skipped on `ErrUnsupported` | Only setting up the throttled disk returns it. Those tests do not run without root |
| `991150e`, `625c920`, `c8d0f35`, `8aed567` | More faults in chaos, and fixes to its injection | As strict or stricter. An old seed now gives another schedule |

## Product changes after `59229f4`

- **Bulk window and admission.** A call has one batch in flight, so a key's writes stay in order. A queued call has no attempt in doubt,
  so its refusal is true. Admission refuses before anything is submitted. The forwarder does not use a call after completing it.
- **Merges on a worker (`81531e0`).** The job stays the shard's only lookup and keeps the tail pinned. Role and seal are checked again when it
  returns. The cache is keyed by immutable inputs, so it cannot change a result.
- **Local reads without encoding (`d62620e`).** The read is still confirmed. The request is still copied, and the result refers only to
  clones and to append-only write buffers, which are never reused.
- **Index deletion (`5b17eed`). Fixed.** The members were read before the deletion committed. One that was removed in between could
  confirm the deletion while the others kept acknowledging writes. The deletion now returns the sum of its shards' `config_version`s. If that differs from
  the sum that the node read, every node must confirm. Returning the members would be exact, but would put up to 20,000 shards into each stored admin
  result. The cost: with a concurrent change and any node down, the answer is `"acknowledged": false`.
  `TestRemovedMemberCannotConfirmIndexDeletion` failed before the fix.

Only the global checkpoint releases a write that was logged. Every read, and every result that writes nothing, waits for a round of the required set
or for a control-plane barrier. There is no read lease, and no option that skips the confirmation.

## Second review

Model-labelled, by a model that wrote neither the code nor the review above. It comes from reading; no test was run for it.

| Change | Verdict |
|---|---|
| `b0f6a5b`, restart timers | Correct and stricter. `stopFaults` starts every machine, so a cancelled timer leaves none down, and no timer can restart a permanently failed one |
| `b0f6a5b`, P5 probes | Correct and stricter. Without a seal the same shards are probed; with one, the other shards are now probed too. The check is still skipped, without a failure, if any shard or node is unhealthy after the majority stops |
| `4835bf5`, index deletion | Correct. Every edit of a shard increments `config_version`, so equal sums imply equal members. A retry gets the stored sum. A different or absent sum, or a concurrent deletion, requires every node, which is the safe side. No existing assertion changed. The new test does not cover the concurrent deletion |
| `2f887f6` | Only adds the review above. Its descriptions of `b0f6a5b`, `4835bf5` and `1dbc0e2` match the code; its other rows and its seed counts were not rechecked |
| `16bdb7c`, recovery after all voters were replaced | Correct. A successor's report is bound to the round and never counts as a reply, and the test requires that recovery waits for the stopped witness. No existing assertion changed. The report is more than a hint about voters: its log position can also raise the catch-up bound, which only delays voting. The path has one integration test; the simulator and the unit tests of `rejoin` never call `HandleSuccessorReport` |
| `1dbc0e2`, `TestBitFlipsAreRepaired` | Justified, though not a strict superset. The old assertion rejected a correct rebuild from the log, and accepted a snapshot to any node. The new one accepts any change of the damaged node's copy ids, so it proves neither that every damaged copy was replaced nor that a snapshot works. Convergence, read-back and the history check are unchanged |

## Third review: planned handoffs, state exchange, index deletion and witnesses

Model-labelled, by a model that wrote none of the code. It covers the test changes from `d048d6e` to `879e3d2`. Verdicts come from reading, except where a run is named.

| Change | Verdict |
|---|---|
| `checkLogAppend` exempts appends above the recorded term | **Looser, after a failure, and justified.** Such an append could not exist before, and its receiver has been deposed, so P4 says nothing about it. The exemption is wider than needed: it could require a pending successor and exactly the next term. With that condition, seeds 5,000,000 to 5,199,999 gave no P4 report |
| `checkServiceWithoutMajority` | Stricter: both exemptions are gone, and every node probes every shard. It starts only drains and rebalancing, never a creation or a deletion, so it misses findings 2, 4 and 5 |
| `hazard_03` | As strict. The trace shows `a` fetching the state, stepping down, and getting the logged result from `b` in term 2. The held removal still arrives afterwards and changes nothing |
| `TestFailedHandoffVoidsItsSeal` | As strict for voiding a seal and retrying, with a new trigger; its 300 ms now count from the seal. One property went with the design: a drain toward an unresponsive replica no longer returns the shard to its primary within 300 ms, but waits for a failover |
| Spin bounds | As strict: none is lower, and a handoff only adds an action. The largest bound omits handoffs. One run with them had no error (47.0 million states, 4.5 GB, above the script's limit). The model merges reserving and recording a term, so only the simulator checks their separation |
| `tests/audit` | Stricter: an unacknowledged 200 is malformed, names are reused after an unknown deletion, and rollover histories are checked. `checkIntervals` skips lifecycle indices, which include the rollover pattern, so it cannot report finding 4 |
| `TestIndexDeletionIsAcknowledgedOnlyOnceItsShardsStopServing` | Split in two. The fenced case is unchanged, and the unfenced one is stricter |
| `TestRemovedMemberCannotConfirmIndexDeletion` | Deleted with its mechanism, and not replaced. The property holds, because the deletion's entry records the members. This review restores the test in `cluster` |
| `TestPatternNeverMissesIndexThatPrimariesKnow` | Renamed, and stricter |
| `TestHealthyShardsNeedNoControlPlane` | Follows the API. A confirmed empty pattern is 200. Without a majority, `HEAD` and `_settings` are now 503 unless `local=true`, which is less available than before |
| `TestFlappingNodeIsDamped`, `TestBlockedNodeDelaysNoOtherAndCatchesUp`, the shared `WaitUntil` | Stricter or equal: one eviction instead of two, incompressible values, and no longer timeout |
| The failover harness, and the planner, codec, link, transport, proxy and benchmark fixtures | Adapted to new interfaces. No assertion is weaker |
| `TestRefusalCreditFollowsCompletions` | Deleted with its mechanism. The new mechanism's tests were not reviewed |
| The rebuild scenario waits for compactions | No check changed. It takes the initial data's compactions out of the baseline, and also out of the rebuild, so its figures are not comparable with earlier ones |

### Findings at `61b97c4`

No schedule was found in which a handoff or a fetched state gives a wrong answer or loses a write. Four new scenarios pass: a damaged successor, a lost one, a restart of all
nodes, and an old primary that has not learned of the handoff. Each finding below had a failing test or seed, and went to the code's author. This review does not cover the fixes.

| # | Promise | Finding |
|---|---|---|
| 1 | P5 | A node whose session is with a leader without a quorum never offers its newer state. Seed 5008498, and with the same symptoms 5043475, 5110689 and 5190649: the only failures in 200,000. In production the Raft lease bounds it |
| 2 | P5 | A node that has an index's creation but not its placement has no peer to compare states with, so it cannot reach the green shard |
| 3 | Availability | A node that is cut off only from the controllers fetches a state in which it is down, and then refuses to forward to its own primaries |
| 4 | P5 | If the majority fails between the two entries of a deletion, every pattern that matches the index is 503, even on a member that has applied the deletion |
| 5 | P5 | A node that missed a creation asks only the control plane for that name, although a catalog check would fetch it |
| 6 | Deletion | A partitioned node counts as stopped once another registers its name at another address. If it was the only member, the deletion completes while it still acknowledges writes |

From reading, and outside the fault model: the node's check that the control plane has lost committed changes ignores a state that was fetched from a peer.

## Fourth review: state distribution, overload and the row cache

Model-labelled, by a model that wrote none of the code. It covers `d66a3ba`, `216bf5b`, `3f33668`, `b2a2f92`, `275fbe0`, `94aa040`, `879e3d2`, and the commits
after `3b66f4a` through `4396021`. Verdicts come from reading. No fault test has a longer timeout, a higher limit or another seed.

| Change | Verdict |
|---|---|
| `TestBlockedNodeDelaysNoOtherAndCatchesUp` | As strict, and necessary. The old values compress to almost nothing, so they would neither fill the socket nor exceed the 8 MiB history. Each new value is at least 1 MiB on the wire, as before |
| The shared `WaitUntil` | Equal or stricter: 20 s replaces 20, 30 and 60 s |
| The backlog and rebuild scenarios drop timer slack, and the backlog scenario uses 16 MiB log segments | No check or load changed. Both are the node's defaults, so they are justified, but they favour latency: compare commits only under equal settings. The rebuild scenario still sets its own log retention, segment size and rebuild delay |
| The rebuild scenario waits for compactions | As in the third review. A lower baseline makes the ratio harder to meet; a rebuild without those compactions makes it easier |
| `checkLogAppend` | Stricter: it has the narrower exemption that the third review asked for |
| `TestHandoffRecordsTheTermOnlyAtTheRequestOfTheSuccessor` | The test was wrong: its fixture never prints `:unverified`. It still requires that the unverified member is refused as a successor |
| The engine's model checks | Stricter: each read and lookup is also made in memory only |
| The engine's tests set `level0Depth` to 4 | As strict: that is the former threshold. The default of 12 would have removed most of their compactions |
| The bulk fixture and the simulator set `MinBulkBatchLength` to 1 | As strict: it keeps their small calls split. A new test covers the minimum |
| The controllers' proxy can silence single connections | As strict: existing tests silence all, as before |
| `TestRefusalCreditFollowsCompletions` | Deleted with its mechanism, whose replacement has `turns_test.go` |
| `TestRefusalsBeyondRoundWaitUntilTimeout` | Renamed, and stricter: the same elapsed time, and the expired refusal must take a request's turn |
| `TestGateInterval`, `TestParallelismPolicy` | Inputs follow changed tuning rules. The gate's test has both sides of each threshold |
| `TestFailedSingleThreadAttemptsBackOff` | **Looser.** It counts the switches to one thread instead of the samples spent there, so it no longer bounds an attempt's length. It tests tuning, not a promise |
| The transport, session, fuzz and benchmark fixtures; the overload scenario's event count | Adapted to new interfaces, or extended. No assertion is weaker |
| `ReadBack` | Unchanged in effect: it is a sample with the fraction 1. Only the sustained peer comparison reads less |
| `tests/audit` | This reviewer's own change, so not reviewed. It only adds scenarios, clients and checks, except that its wait for health accepts the notice of a drained node. An old seed now gives another schedule |

## Fifth review: changes since `c95852f`

Model-labelled, by a model that wrote none of the reviewed code. Verdicts come from reading, except where a run is named. Its own changes, marked **Fixed**, have had no second reader.

### The admission model test

`TestOverloadKeepsGoodputAndBoundsLatency` is **as strict as the original** (`391aa2b^`). It has the same phases, unlimited connections and free refusals. It requires 49,000 of 50,000
completions, 100 ms from arrival, no refusal from 0.2 s after the overload, and an idle controller at the end. It also bounds the latency of new requests after the overload.
The design differs in two ways: a refusal follows a wait instead of being immediate, and requests that are queued when the overload ends can take longer than 0.2 s.

| Finding | Result |
|---|---|
| The test with costly refusals stopped at 4,196 connections. From 4,800, goodput was 40 to 48%, against 94 to 96% at `c95852f` | **Fixed** in the controller, and tested up to 19,000: see [flow-control.md](../flow-control.md) |
| The limits of 100 ms and 2 s were read from the production values, so raising those passed | **Fixed:** they are constants of the test |
| Nothing bounded the wait before a refusal | **Fixed:** 500 ms |
| 7 of 31 manual mutations of the controller passed. With the hot-shard exemption and the longer queue, three more did, because only refusals were checked | **Fixed** with checks of waiting, large requests and the idle state. 34 of 35 now fail. The other turns the limit on after one congested period instead of three |
| The hot-shard test covered only 3,000 connections | Restored by `cc4795b`: unlimited connections, and refusals only for the hot shard. Unlike at `c95852f`, it does not require that other shards never queue |
| The tests of the refusal budget, the parse delay and the minimum bulk batch | Deleted with their mechanisms |

### Other changes

| Change | Verdict |
|---|---|
| `TestPurgeRemovesTombstonesFromDisk` uses 100-byte ids | **Looser.** The old ids time out in the new format, which keeps up to 256 KiB or a third of a partition as garbage by design. **Fixed** for the released format |
| `internal/core` may import `sync/atomic` | Looser than needed. **Fixed:** only `budget.go` may |
| The load generator resets connections, returns clients one at a time, retries on a node that answered recently, and keeps a node whose probe times out while it answers | **A lighter load** after faults. No correctness check changed. The results of `cluster-pause` and the silent racks depend on such clients: compare commits only with one generator |
| `testutil.WaitUntil` waits 90 s instead of 20 s | **Looser** for in-process liveness. No condition changed |
| `TestVerifyCompletesAtTheShardLimit` has a 30 s failure timeout | **Looser:** it no longer shows that verifying 20,000 shards evicts nothing at the default timeout |
| The rebuild scenario waits for nonempty copies | Justified: its size limit is unchanged. It tolerates a copy that needs a snapshot during the fill |
| Slow and hung disks are injected into system calls | Justified, and they need no loop device. The slow disk delays each call instead of limiting their rate, so figures are not comparable |
| `TestReadErrorDoesNotDamageCopy`, `TestRetentionBySizeAndPin` | Reversed with the design: one read error damages no copy, and a pin yields only to a lack of space. Persistent errors and the lack of space have new tests |
| Four tests of Pebble's manifest and start run only in the released format | Justified: they concern Pebble. Lost or corrupt files of the new format have their own test |
| `TestTornLogTail` | As strict: it skips the new padding, and still tears a record |
| `TestSnapshotToUnlistedCopyIsCanceled` | Split in two, and covers a higher term too. No unit test connects the halves |
| `TestReplyWaitsForRemovalAndStaleCopyIsNotPromoted` waits for a leader | As strict: health without a leader is now a local estimate, and the test needs the committed state |
| `verify` counts at most the target number of copies | As strict: every copy is still compared |
| `destructive_requires_name=false`; `clear_scroll` needs only the read role; `OPTIONS /` needs no user | Intended. The new default has its own test, and neither route changes or returns data |
| `seal_forgotten_by_restart` runs 1 s longer | Stricter: its mutation escaped otherwise |
| `checkVerifiedMembers` skips incarnation 0; `checkAppendReply` skips a dropped copy | Justified: an unverified member promises nothing, and replies are now checked when they are flushed |
| `isStranded` | Follows the stricter promotion rule, so the operator accepts data loss in more states. It is stricter for read errors, which must heal |
| Kept and unissued copies may remain after convergence | Intended. The check uses the product's own predicates, so only the scenarios and process tests would notice wrong ones |
| The P7 exemption after `recover-cluster` (`c7c3872`) | Justified: it is the existing rule for a lowered minimum, and covers only writes that started before the recovery |
| The feed checker waits for the primary (`b22a047`) | As strict: the wait is bounded, and the comparison is unchanged |
| Chaos writes a pair that it later deletes with external versions (`02cb4cb`) | The workload was wrong: an abandoned `create` may rightly succeed after a delete. All other pairs still use `create` |
| Chaos injects resource faults only after a start (`b664c8f`) | Justified: `bad-disk-start` covers the start |
| The audit's short test checks a lost majority by a condition, with a one-minute failure timeout (`846d1ba`) | **Looser in CI:** it requires service on every shard through every node, but bounds no wait. A run without `--untimed` is as before |
| The audit's new exemptions (`b749a01`) | They apply to expiring indices, groups, scrolls and the feed, which it did not cover before |
| `TestRackCrashIsBatched` | The unbatched half went with its switch |
| Other fixtures and harnesses | Adapted to new interfaces. No weaker assertion was found |

### Chance failures

On a machine with a load average of about 150, the new process tests of backup, deployment, faults, operations and transfer passed 8 times each, those of clients 12 times,
the browser's 6 times, the upgrade 4 times and the audit's short test 10 times. The S3 test was not among them. No run was on an idle machine.

The search for the mutation "accept a reply of an earlier incarnation" took over four minutes there, so a change of the draws could have moved it past the 60,000 seeds.
**Fixed:** the scenario `reply_of_earlier_incarnation` detects it. The other 25 searches each find a violation by seed 1,583.

## Failures in repeated runs beside a load on every core

`go test ./...` ran repeatedly on the newest commit at a load average of 130 to 250. Five of the first 20 runs failed, and one run of the race detector:

| Test | Cause | Change |
|---|---|---|
| `TestSecureCluster`, twice | An attempt that the deadline interrupted hid the TLS error of the earlier ones | Product: both commands use `RetryUntilSuccess`, which keeps the cause |
| `TestLostRackIsRebuilt` | A copy was being rebuilt when the scenario measured it | The scenario waits for its precondition |
| `TestSecureGateway` | A search got 503 if the leader died while it checked a shard that looked unplaced | Product: the read is sent |
| `TestPurgeRemovesTombstonesFromDisk`, released format | The purge could miss its wake-up, and then waited for the next compaction | Product: a commit wakes it |
| `TestLeaderChangesNeedNoNewConnection` | By design, a node drops the connection of an old leader that has not ended its session when the new one answers | Test: one reconnection is allowed for each such session, and none otherwise |

An independent, model-labelled check found the first version of that last change too loose: a node that dropped its connection at every end of a session passed. The test now counts every ended session, and that mutation fails 5 of 5 runs.
