# Sixth test: commit records

A model-run test of [the second round of a write](../bugs/crash-after-commit-suppresses-alarm.md), for 30 minutes on real processes on an overloaded machine. "Before" is the parent commit with one round.

## Finds

| Find | Relation to the change | State |
|---|---|---|
| [An intact copy joined a longer history](../bugs/intact-copy-joins-longer-history.md) | Older, but commit records widened it, and it suppressed their alarm | Fixed |
| [A long failover gives 500 to stored items](../bugs/long-failover-forgets-committed-bulk.md) | New | Open |
| [A trimmed log suppresses the alarm](../bugs/trimmed-log-suppresses-alarm.md) | Older | Open |

## Tried

| Test | Result |
|---|---|
| Seven recorded histories with 440,000 requests: crashes, power cuts, partitions, drains, full disks, no controller majority, and two upgrades from `99148f8` with `finalize-upgrade` under load. Two had the fix | No violation, and every copy rejoined. One run needed the checker's option for an index without replicas. An eighth ended on a harness error |
| A power cut right after an acknowledgement, and two old disks | An alarm in 12 of 12 runs with the fix, and in none before |
| 17 scenarios, before and after | All passed |
| `overload` and `hot-shard`, three pairs each | Goodput was 6 to 9% lower in `overload`, and between 10% lower and 9% higher in `hot-shard`. That had 170 to 420 refusals/s, and none before; a build without the pacing had them too |
| `uploads`, three pairs | Uploads beside live scans were 20 to 32% slower |
| 60 to 400 ms per fsync | About twice the latency. No more nodes were declared down, except at 400 ms (8 against 5, one run) |
| Single writes and bulks of 5,000 through restarts and pauses of one node | No 500. A stop of all nodes gave about as many as before |
| The changed packages and the simulator's scenarios with `-race`; 3,000 seeds; 11 mutations | Passed |

## Changed tests (model-labelled)

- The four scenarios that now run before `finalize-upgrade` keep their outputs, and their premise cannot occur after it. The feed's mutation is still detected, and so is that of inherited reads.
- `hazard_08`, `unlisted_copy_outlives_damaged_members` and `damaged_copies_return` changed only with the schedule, and are as strict.
- In `hazard_11_clocks`, "unknown" is right for a write that an isolated stale primary has logged. The last read still shows that it is not applied.
- Both mutations with an additional patch still end in a P1 violation.

## Leads

- The seeds of `TestFixedBugsStayFixed` have new schedules, and were not checked against the bugs that they once found.
- 3,000 shards and disks with real fsync latency were not run.
