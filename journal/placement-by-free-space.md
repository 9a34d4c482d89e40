# Placement by free space

## Problem

Placement compared only numbers of copies. A node with a fifth of the others' disk filled, lost all of its copies, was then the emptiest node, and was refilled. On real processes it lost them 4 to 6 times in two minutes, and 34 to 37 copies were built where it had 12.

## Options

Only the last was built.

1. **Copies in proportion to capacity.** Growth then moves nothing, but a node with five times the disk gets five times the requests, even in an empty cluster.
2. **The emptiest node first.** After nodes are added, they would get every shard of the next index, and with it all writes.
3. **A fixed watermark.** On equal disks near the watermark, the few nodes just below it would get every new shard.
4. **Counts first, weighted by free space above a limit that follows the cluster's average** (chosen).

## Design

A node's utilization is the size of its copies, planned moves included, divided by that size plus the available space. Both are in the existing disk report, so nodes of 0.4.0 take part.

- One cost ranks the nodes for initial placement, repair and balancing: the index's copies on the node, divided by a weight. The weight is 1 up to the low limit, and then falls with the free space. With equal disks and racks it stays 1, so the rings of `--peers-per-node` are unchanged.
- The low limit is 5 points above the cluster's utilization, between 25% and 80%. The high limit is 10 points above that, and at least 75%. No move changes either.
- Above the high limit, a node's copies move to nodes that stay at least 5 points emptier.
- A move for load may bring its target only to the low limit, or to the source's utilization if that is 10 points below the high limit. It waits for a new leader's first disk reports, since every node looks empty before them.

Primaries take no more space than replicas, so they are still balanced by number. Load was the number of an index's copies; [a later change](placement-by-load.md) measures it, and ends the returns below.

## Results

| | Before | After |
|---|---|---|
| The small disk on real processes, one run after: times that it lost all copies; copies built | 4 to 6; 34 to 37 | 0; 8 |
| 24 to 36 nodes, 3,000 growing shards on disks that are 71% full: copies moved, of 3,000 necessary | 3,000 | 3,001, and none back |
| The time of that test, nearly all of it planning | 21 s | 3.6 s |
| Placing 20,000 shards on 1,000 nodes | 0.49 s | 0.49 s |
| A balancing pass over them, with 100 small disks | Not measured | 43 ms, in batches of 1,000 shards |

The times are single runs on a shared machine. The gain in planning came from `checkSpace`, which scanned all of a receiving node's shards to find the four that it was receiving.

`TestGrowingDataConvergesOnUnequalDisksAndRacks` draws one to five racks, disks that differ fivefold, and shards that grow at rates that differ eightfold, and adds nodes and indices and replaces the leader. It runs 40 seeds.
In 1,000 seeds, balancing always ended, and 352,071 copies took 147,569 moves. Of those, 186 returned a copy to a node that it had left, with no node or index added and before its size had doubled. No copy then went forth again.
One seed exceeded the test's limit of 90%: its only large node already held a copy of every shard, which the test's bound ignores.

## Wrong guesses

These are from 100 seeds.

| A move for load may fill its target up to | Moves | A shard left a node for space, and soon regained it for load |
|---|---|---|
| The low limit, or the source's utilization | 16,369 | 40 |
| The same, 5 points less than the source's | 15,478 | 33 |
| The same, at most 10 points below the high limit (chosen) | 15,410 | 10 |
| The low limit only | 14,525 | 2 |

The last row would leave a small rack unbalanced, because all of its nodes are above the cluster's average.

The limits alone were expected to end all oscillation, since each move lowers a potential. That holds only for fixed sizes. With growth, two copies in 1,000 seeds went back and forth between the same two nodes.
The leader now remembers each shard's last move, and does not reverse it for load unless the node has gained space, or nodes or shards were added or removed. That removed both, and lowered the returns from 318 to 186.
