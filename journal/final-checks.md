# Checks on the finished code

The last change to the server is `41a4dbf`. `da1e89d` lacks only its check of table footers.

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
