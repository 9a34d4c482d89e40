# Sixth test: the alarm fix

A model-run test of [the comparison with the term starts](../bugs/trimmed-log-suppresses-alarm.md), for 30 minutes. It found no false alarm and no regression.

**Tried.** 489 rounds on 3 to 5 nodes with `--log-retention-size 2MiB` and a writer. After each, health had to be green, `verify` had to pass, no log could have
an alarm, and every acknowledged document had to exist (after `accept-data-loss`, only the later ones). Most runs had 4 shards, and one had 300.

| Event while a copy was behind or away | Rounds |
|---|---|
| One old disk | 115 |
| `recover-cluster`, also with a missing node or one old disk | 88 |
| Upgrades from 99148f8 and rollbacks, some runs ending with `finalize-upgrade` | 64 |
| A restore, with crashes or `recover-cluster` during it | 64 |
| Failovers | 46 |
| An empty disk | 39 |
| `accept-data-loss` | 38 |
| A change of `number_of_replicas` | 31 |
| 135 terms | 4 |

73 of the rounds used a build with two print statements. It entered the new search 286 times for a copy with data, and replaced 227 copies behind a trimmed log.
2,000 simulator seeds from 700000 and eight earlier scripts for recovery, restores and lost logs passed.

**Four runs stopped early**, none with an alarm:
- Two killed a primary right after `recover-cluster --accept-data-loss`, in a cluster that was not finalized and had controllers of 99148f8. Shards stayed red, which matches
  [a known bug and its limit](../bugs/restart-after-recovery.md). They were not reduced to a script.
- One waited for a member that the test kept down, after the other member had restarted.
- One started 99148f8 after `finalize-upgrade`, an error of the test.

**Still undetected, now shown on real processes.** With two old disks, of which one has an uncommitted suffix, the primary's entry has a lower term than the intact copy's.
Behind a trimmed log that copy was replaced without an alarm in 10 of 10 runs. With a retention that kept the log, it logged the alarm in 3 of 3. The code before the fix misses it too.

**Tests (model-labelled).** None was changed or removed. The new scenario `two_old_disks_with_trimmed_log` fails without the fix.

**Leads.** Not run: a conflict behind 128 later terms or after a rollback, and 3,000 shards. The restore rounds did not check whether the control plane restarted a restore.
