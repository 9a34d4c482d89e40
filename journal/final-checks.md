# Checks on the finished code

## Cluster version 3

Model-labelled, by a model that wrote none of the server.

### Promises

| Promise | Checked from outside, under load and faults | Only by the product's own tests |
|---|---|---|
| P1 to P4, P6 to P8 | [Linearizable keys, the read-back and `verify`](independent-check.md#promises). The fsync needs the VMs' power losses | P4 itself, which clients see only through P1 and P3 |
| P5 | Every request without a controller majority, on one machine only | |
| Groups, retention, gateways, the feed, users, erasure, `recover-cluster` | The [fourth](independent-check.md#fourth-check) and [fifth](independent-check.md#fifth-check) checks | A true `purged`; restricted gateway grants |
| A slow node's removal keeps every promise | All checks, with other faults after the verdict | How soon writes stop waiting |
| A requested or scheduled snapshot has every earlier write; a restoring shard serves nothing | Each restored index is a read of every key. `audit record --repository` now does that on any cluster | `max_age`, overdue backups, restored users and ages, faults of the repository |
| The upgrade and the rollback keep every promise | All checks. `audit record --upgrade` now does that on any cluster | The conversion of cluster version 1 |
| The standby's guarantee, promotion and tail | [Its own check](standby-check.md) | A planned move, a start from a snapshot, and the 410s |

### Runs

| Check | Commit | Result |
|---|---|---|
| One machine with partitions, seed 2801 (the new scenarios), 2802 (the upgrade, then all) and 2803 (all) | `714f834` | No violation in 256,523, 304,339 and 419,120 operations. On this busy machine, 5 of 8 slow nodes got a verdict within 8 s |
| Simulator, seeds 0 to 199,999 | `714f834` | Pass, at about 77 seeds per core-second |
| 10 VMs, seed 2811 | `e76a10a` | 510,222 operations, 195,719 acknowledged writes, 43 restores (17 of scheduled snapshots). **12 violations, all finding 1** |
| The standby's check during that run, 4 promotions | `e76a10a` | No violation in 62,375 acknowledged writes and 262 faults of the replicators |
| One machine, seeds 2821 to 2823, as above; the standby with `chaos` on both sites (115 faults); `tests/upgrade` | `18a9c52` | No violation in 982,102 operations; none in 6 promotions; pass |
| The same, seeds 2831 to 2833 | `2380358` | No violation in 930,111 operations; none in 6 promotions; pass |
| 10 VMs, seed 2812, with the same faults | `2380358` | 509,037 operations, 195,600 acknowledged writes, 42 restores. **7 violations, all finding 1.** The standby had none in 67,933 acknowledged writes and 4 promotions |
| Simulator, seeds 0 to 999,999, and 100,000 standby seeds | `2380358` | **3 fail:** 208019, 518300 and 746000 |
| One machine, seed 2841, the new scenarios | The server of `eba4235` | No violation in 262,719 operations |
| One machine, seeds 2851 to 2853 (360 faults); the standby with `chaos` (113 faults); `tests/upgrade` | `522f435`, the final server | No violation in 1,026,511 operations, but **seed 2851 failed** (finding 6); none in 6 promotions; pass |
| Simulator, the same 1,100,000 seeds | `522f435` | **2 fail:** 196182 and 869523 |
| The same with the second wait below | `522f435` | 825,000 pass, those two among them. The VMs ran out of time before the other 275,000, which had passed in the previous row |

The VM run was not repeated after the last two changes to the server, `4c0c115` and `eba4235`.

The VMs had 2 cores and TLS. The first site had 6 nodes, 5 controllers on the same machines and a gateway, and the second had 3 nodes and 3 controllers, 20 ms away. A 4-core machine ran the clients and the tests' S3 server.
The load lasted 8 minutes. The first site started on `4e7be89`, and was upgraded in the first 110 s, with a rollback of two machines. The faults overlapped:

- 10 power losses that drop unsynced data, 5 of them of a whole site, and 3 during the upgrade.
- 6 partitions, among them a one-way one, one without a controller majority, and one between the sites.
- 7 slow machines: delays of 50 to 80 ms, a disk of 120 operations a second, 5% packet loss, and short pauses. Each got a verdict.
- A pause, and a clock that was 30 minutes ahead for 22 s.

### Findings

No run lost a write or returned a wrong document from this release.

1. **The node with the wrong clock accepted 12 versions that were two hours ahead,** all during those 22 s. `docs/parcel-tracking.md` says that such a process skips the check of
   `version_time_unit`. The checker knows no clocks and was not changed, so it reports this again.
2. `4e7be89` returns partial scrolls during a restore, as the changelog says. Rehearsals that scrolled at once had 37 and 123 violations with it, and one with only new processes had none of that kind.
   Before the finalization, the recorder now waits until the restored index is not red. It also expects the feed's `restored` only from a restore that began after the finalization, as documented.
   A second model read both changes and accepted them.
3. A 410 says `purged` for an expiry until the finalization, even when every process is upgraded.
4. In the simulator, `recover-cluster` can turn an index that was just promoted into a standby again. No page then follows a client's write, in 15,000 seeds with a recovery.
5. One rehearsal started two recorders with one repository on `4e7be89`. One of their first snapshots was listed as `FAILED`, "interrupted, or not accepted yet". That was not pursued.
6. Seed 2851 ran no further scenario after about 100 s. `recover-cluster` had needed `--accept-data-loss` for a new index, so the status listed that shard's kept copies. The audit never runs
   `discard-kept-copies`, and its wait for a status without problems timed out. The audit now discards them (`feec636`). The seed then passed, but did not need that consent again, so the change is unexercised. Its reader noted that it should also require a recorded consent.

### The simulator's failures

| Seed | Cause | Change |
|---|---|---|
| 518300 | **The leader panicked.** The planner asked only whether the first shard of a round was busy. After a restore started again, a late damage report gave another shard two changes in one entry | Fixed in `eba4235`. Test: `TestInitialPlacementSkipsBusyShards` |
| 208019 | P5 failed for a shard whose primary had been found isolated 6 s earlier, and was sealed as the majority failed. `docs/guarantees.md` excludes that | The check first waits until no node is degraded (`187e161`) |
| 196182, 869523 | That wait was wrong. The leader limits the number of degraded nodes, and the wait ended in the 50 ms between one and the next | The second wait: 2 s after a degradation has ended, the check looks again |
| 746000 | A recovery revived a deleted shard that had no members after a restart of its restore. A real node saves the state before it acknowledges the deletion, which the simulator does not model | The exemption for unplaced shards covers it (`187e161`) |

A second model read `eba4235` and `187e161`. The first 200,000 seeds had found none of these.

### The tests' changes since `4e7be89`

The reading covered the checks of the audit, the simulator, the mutations and the model, and the fault, operations, deployment, scenario and resource tests, except the control plane's failover benchmark.

| Gap | Now |
|---|---|
| The audit accepted a 410 without a cause at any time | Only before the finalization |
| The saturation tests counted completed writes, failed ones too, and never read the count | No write may fail, except a quarter in the test whose queues exceed the failure timeout. There 86 of 637 time out, which is not explained |
| The simulator dropped the standby's fence check after any recovery | A client's write always fences the shard |
| The tests of malformed requests searched only the last 4 KiB of a log for a panic | The whole log |

## Commit `41a4dbf`

That was the last change to an earlier server. `da1e89d` lacks only its check of table footers.

| Check | Commit | Result |
|---|---|---|
| Simulator, seeds 0 to 999,999 | `da1e89d`, `14d872b` | Pass |
| `syncset chaos`, seeds 401 to 412, 5 minutes each, 2,035 faults | `da1e89d` | Ten pass. Two did not start because they chose the same ports, and pass with that fixed (`cb96b53`) |
| The same, seeds 421 to 432, 1,971 faults | `41a4dbf` | Pass |
| Independent check on one machine | `41a4dbf` | No violation in 1.3 million operations. On earlier commits it found four defects (`independent-check.md`) |
| Independent check on VMs, with power loss and clock jumps | `da1e89d` | No violation in 659,136 operations |
| The same faults and workload on VMs | `41a4dbf` | No violation in 656,247 operations |

The full-size scenarios were repeated on `41a4dbf` and tmpfs, to look for regressions. They agree with `previous-release/failure-scenarios.md`, whose complete series was kept.

| Scenario | Longest wait, ms | p99 ratio of unaffected shards | Green after the return, ms |
|---|---|---|---|
| `rack-crash`, 30 s | 169, 124, 126 | 1.9, 1.7, 1.7 | 648, 388, 467 |
| `rack-silent`, 5 s | 656, 598, 602 | 2.3, 1.8, 1.8 | 448, 352, 464 |
| `leader-partition` | 802, 950, 866 | 2.3, 3.0, 2.9 | |
| `resync-behind`, survivors matched after 79 ms | 353 | 2.7 | |

## The second version

After `835b207`, the server changed three times, outside `internal/core`: relaying (`81f99a0`), the turn of an expired refusal (`4396021`), and compactions at startup (`a1b3422`).

| Check | Commit | Result |
|---|---|---|
| Simulator, seeds 0 to 999,999 | `85b9e45` | Pass |
| `syncset chaos`, seeds 201 to 212, 5 minutes each, 2,104 faults | `81f99a0` | Pass |
| Independent check, on one machine and on VMs with power loss | `835b207` to `4396021` | No violation (`independent-check.md`) |

## The first version

All ran on separate 4-core VMs. `473fb24` differs from `61fa159` only by a retry in `verify`; later commits change only documents and the chaos checker.

| Check | Commit | Result |
|---|---|---|
| Simulator, seeds 0 to 999,999 | `473fb24` | Pass |
| `syncset chaos`, 20 seeds of 5 minutes, 3,480 faults | `473fb24` | 17 passed; the other three after the checker's fix below |
| Independent recorder on 10 nodes and 5 controllers with TLS: power loss of single nodes and of everything, partitions (one-way, and from the controller majority), a pause, clock jumps of 1 and 3 hours, an old and an empty node disk, an empty controller disk | `473fb24` | 375,661 operations, no violation |
| `tests/audit run`, 3 x 5 minutes | `473fb24` | No violation |
| `tests/audit run`, 9 x 3 minutes | `61fa159` | Eight without a violation; one with the P5 finding below |

## Porcupine timed out

Three chaos runs ended with "did not end within 2m0s" on one hot key each. The first guess was unknown outcomes, which never return; restricting where they may take
effect solved one of the three. One of the others had only five unknown outcomes, but 280 reads, many of which had waited out a fault together, and the search tried their
subsets. Equal reads are interchangeable, so they are now linearized in a fixed order. The recorded histories were checked again, not rerun: all 20 are linearizable,
in about 5 s each. The restricted search agrees with the unrestricted one on 20,000 random histories, and a model-labelled review by another reader found it as strict.

## P5 during rebalancing

With seed 191, all controllers were paused while the cluster was green but was still moving copies to a node that had been wiped. 35 requests, to shard 4 of two indices in the
samples, then got 503 ("not applied") during the pause. No answer was wrong.

The controllers' log shows handoffs and moves up to the pause, which fits a shard that was sealed for a planned handoff whose promotion had not committed; the seal itself is
not logged, so this is an inference. A sealed copy cannot know whether the promotion committed, so it cannot safely resume without the control plane. `docs/guarantees.md` states this
cost. The independent checker does not exempt it and was not changed, so it can report it again. Narrowing the window would take a handoff that commits first and lets the
old primary seal itself when it sees that; it was not built then. `planned-handoff.md` has the fix.
