# Review of the simplification

This is a model-labelled review, by a model that wrote none of the reviewed code. It covers the named cluster versions, the conversion of disk version 1, the wire versions,
the health advice, the removal of polling and `reset-controllers`, and the split of `node`. For the detector's move and the link monitor it read only the lists of changed
files and tests, and relied on the runs below.

## Faults that were fixed

| Fault | Evidence | Fix |
|---|---|---|
| A kill between two deletions of a converted copy's old tables kept the rest until the end. A node with room for one copy could then never finish | `TestConversionNeedsSpaceForOneCopy` now stops at each deletion. The directory grew by 41% and 52%, where one copy is under 30% | The tables are listed without looking up their files. See [one engine](../one-engine.md#what-failed) |
| `TestNodesLeaveLeaderWithHungDisk` relied on cluster version 1, where no successor greets a node | It passed with the leader's check for a stalled log removed | `TestLeaderWithHungDiskSendsNoHeartbeats`, which fails without that check |
| The test that a lost database damages no converted copy was deleted, though the case remains | By reading. The behaviour was right | An assertion in `TestMissingVersion1FileDamagesItsCopies` |
| The upgrade test's load bypassed the gateways. The audit's upgrade had no gateways, used no feature of version 2, and rolled back only three processes | By reading | Both use gateways. The audit rolls back every process, and runs its scenarios between the steps |
| `docs/upgrade.md` said that an unreadable copy becomes damaged, but an I/O error stops the conversion. It omitted the cost of a rollback during a conversion, and that a node which missed the finalization of version 2 needs the flag | By reading; `TestUnconvertedNodesUpgradeAndRollBackUnderLoad` has such a node | The page says so |
| The list of flow control in `docs/architecture.md` lacked the password queue and the shard limit of `verify` | By reading | Two more rows |

Every change of the Raft state machine since `4e7be89` was read for a result that differs at cluster version 1 or 2. None was found.

## Runs on real processes

The conversions used the [1,102 MB directory of `c95852f`](../one-engine.md#speed), whose ten copies had about 105 MiB each. Its node and controller had been killed. Both comparisons hashed
the id, routing, version and source of all 514,533 documents, as exported by each release.

| Run | Result |
|---|---|
| The conversion, killed eight times | Equal. The cluster then finalized version 3 |
| The conversion on a tmpfs with 1, 21, 61, 91, 101 and then 111 MiB free | Five exits that named the lack of space, then equal |
| `audit run --upgrade-from` for 6 minutes, with all scenarios | 139,579 operations, no violation |
| The same for 5 minutes, with snapshots, restores, erasures and empty disks | 110,549 operations, no violation |
| The same for 5 minutes, with `--partitions` | 116,361 operations, no violation |
| The administrative routes and three commands of each release, through every node and gateway of three mixed clusters | All succeeded |

## What remains

- A node that is rolled back to `4e7be89` in the middle of a conversion loses its unconverted copies to a rebuild. An index without replicas then needs `syncset salvage`. This was not run.
- The size goal is missed. The reviewed commits removed 1,250 of the expected 2,000 lines, counted in `cmd` and `internal` without tools, tests, generated code, comments and blank lines.
  Later commits [raised that to 1,429](../smaller-node.md#the-size-missed).
- The [latency](../smaller-node.md) and the [duration of the tests](../test-suite-duration.md) were not measured again.
