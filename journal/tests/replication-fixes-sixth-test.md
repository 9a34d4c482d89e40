# Sixth test: the comparison of positions, and commit records

A model-run test of [the comparison of a returning copy's position](../bugs/intact-copy-joins-longer-history.md), [commit records](../bugs/crash-after-commit-suppresses-alarm.md) and
[full disks in the metrics](../bugs/metrics-miss-full-disk-without-leader.md), for 30 minutes on real processes on an overloaded machine. It found no new bug.

## Tried

| Test | Result |
|---|---|
| 339 random steps, each followed by `verify` and a count: a lagging copy across terms, an erased or trimmed log, one old disk, a rebuild, a restore with one or two nodes down, `accept-data-loss`, and `recover-cluster`, also during a restore and with one old disk. The writes included atomic groups and documents of 1.2 MB. 77 steps had nodes of `99148f8`, and 39 a build with `-race` | No alarm and no data race, and every copy rejoined |
| `recover-cluster` with an old disk that lacks an in-sync copy | It needs `--accept-data-loss`, and lost nothing |
| Two recorded histories with 3,000 shards on a real disk, 434,000 requests: crashes, old disks, slow and hung disks, a lost rack | No violation. The slowest recovery took 21 s |
| Two more, with 521,000 requests: upgrades and rollbacks with `finalize-upgrade`, and power cuts | No violation |
| A disk fills and is freed, with and without a leader | The metric follows it. Without a leader it does not for a full node of `99148f8`, as that bug's file says |
| 16 scripts of earlier bugs | Passed |
| [A divergence of one batch](../bugs/recovery-misses-short-divergence.md) | Named at cluster version 4, and still missed before `finalize-upgrade` |

## Changed tests (model-labelled)

The four scenarios that now run before `finalize-upgrade` still have a premise after it: between the two rounds of a write, a read can return an entry whose commit no replica knows.
Each has such a form, `*_between_rounds`, which was seen to fail under a mutation. The original `hazard_07` passes if a copy is verified without the term's no-op; its new form does not.

## Leads

- By the code, a copy that refuses with an alarm stays `recovering`, and its shard yellow, until an operator acts.
- No run checked that a restore with two nodes down had really been placed again, or that a log began exactly after a copy's position.
- With slow disks, 15 writes got a 500 long before their `timeout`. All went to indices that the load deletes concurrently. That was not compared with one round.
