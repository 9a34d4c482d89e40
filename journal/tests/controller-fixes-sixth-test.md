# Sixth test of the controller fixes

A model-run test of `a10a1fb`, `2a9ff87` and `42af266` on real processes, for 31 minutes on a busy machine.

| Scenario | Result |
|---|---|
| A bare majority of 3, 4, 5 or 7 controllers commits a template. One gets an old disk, also from before additions or replacements. The other holders lose large packets, pause or crash for 13 to 28 s | 90 runs kept it, and accepted a change once the faults ended |
| The same with two replaced controllers that start again, also if `99148f8` replaced them | 16 runs kept it |
| `recover-cluster` under load after crashes, pauses, partitions, drains and restores. 128 also drew old node disks and `accept-data-loss`, and 126 had nodes of `99148f8` | 316 recoveries: no divergence reported, no acknowledged write missing, one refusal (see the leads) |
| Large packets to the nodes dropped for 140 s, from the leader or all controllers, with and without slow disks | 3 runs: no write failed. 6, 15 and 2 handovers, against 6, 14 and 3 in `eb98209` |
| Recorded clients under 139 faults, 18 of them old controller disks | 90,315 requests, no violation |
| 18 earlier reproductions for controllers and recovery | All pass |

Two runs of the third row ended early, because the script sent a request to nodes that were still starting.

## Finds

- False divergences, all fixed: [discarded copies](../bugs/recovery-names-discarded-copy.md), [a restore's no-op](../bugs/recovery-names-restarted-restore.md) and [a restore with retention](../bugs/recovery-names-restored-partition.md).
- Open, outside the fault model: [two old controller disks](../bugs/two-old-controller-disks-lose-entry.md).

## Changed tests (model-labelled)

`a10a1fb` and `2a9ff87` only add tests. Those for the controllers passed 8 times with `-race`.
`42af266` changes `TestRecoveryReportHasTheTermStartsOfTheCurrentLog`. That is right: the limit of 16 is gone, the count is still exact, and it now also requires a flushed term.

## Leads

- One recovery with nodes of `99148f8` refused after restarts and a crash of all processes: "the in-sync copy on node n5 is missing", for such a node. That check is older than these commits, and accepting lost nothing. It was not repeated.
- By the code, a discarded copy is still named if it has committed past the end of the new history. That check is older too.
- Not tried: 3,000 shards, where a report has up to 128 term starts per copy, and power cuts that drop unsynced data.
