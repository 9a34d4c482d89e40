# Fourth test of the fixes to handovers, the feed and backups

A model-run test of about 32 minutes on real processes, on a busy machine. It found no lost write and no wrong answer.

## Finds

All three affect availability, and are fixed.

- [A partition that grows in two steps moved the in-sync sets into the leader's rack](../bugs/staggered-partition-moves-in-sync-sets.md).
- [Two controllers that dropped large packets exchanged the leadership](../bugs/two-faulty-controllers-exchange-leadership.md).
- [Gateways that did not reach the leader delayed its verdicts](../bugs/cut-off-gateways-delay-node-verdicts.md), a regression.

## What passed

| Area | Test |
|---|---|
| Handover | 24 nodes and 1,000 shards under writes, with rack restarts, a crash of all nodes, repeated pauses and 30% packet loss: no transfer. With large packets dropped at all three controllers: three transfers in 40 s, and no failed write |
| Feed | Four runs with 51,000 writes and four consumers each, while nodes lost the controllers and were paused, killed or isolated. One had no replicas, and one a mix with `99148f8`. No skip, repeat or false `caught_up` |
| Probes | A gateway with only `create:` grants answered 403 to each read of the probe's key, whether the document existed or not |
| Users | 246 deletions, grant changes and password changes while a gateway was paused: it refused the next write each time |
| `syncset changes` | 150 s at 8 kB/s, and then a fast link: each of 30,750 changes once |
| Policies | Expiry through an upgrade, a rollback, the finalization, edits, re-creation and a crash of every process |
| Cleanup | Four random runs with failed snapshots, a full bucket, concurrent deletions and proxy pages: all 101 restores had the expected document count |
| S3 | The tests of `tests/backup` with `S3` or `Bucket` in their names, with SeaweedFS 4.18 installed |

## Changed tests (model-labelled)

- `feedFixture.Execute`: as strict. A shard that does not answer must fail probes too, and no assertion was removed.
- `TestDeletionFromAFullBucketKeepsAdoptedFiles`: stricter. The third object is the marker that the fix needs, and the old test did not check the last deletion.

## Leads

- The one cleanup run with nodes of `99148f8` left two files of a deleted snapshot. That fits the known limit of markers that this release removes, but the cause was not traced.
- `finalize-upgrade` of `99148f8` prints its own version, 3, after it has raised the cluster to 4.
- A proxy's 200 without an HTML page still counts as a stored object.
- The handover was not tested with 150 nodes, or with slow disks on the controllers.
