# Placement

## Problem

Replication is batched per node pair, and at the target each node leads only 2,333 writes/s. Few peers per node make
fuller batches and fewer three-node combinations whose loss destroys a shard. Many peers spread a dead node's
primaries and rebuild it from more sources.

## Options

1. **Least-loaded node, with a preference for existing peers.** Considered, not built. The peer graph would come from the existing
   shards, so every rebuild would widen it for good, and new indices would inherit that.
2. **Disjoint copysets from permutations.** Considered, not built: it is balanced only if the node count is a multiple of the copy count.
3. **Rings** (chosen). A ring orders the nodes so that racks alternate, and a shard takes consecutive nodes: four peers per
   ring with three copies. Rings depend only on node names and racks, so all indices share them, and a new index has few peers again whatever
   happened to the old ones. `--peers-per-node` sets the number of rings; 0 takes a new ring for each round of shards.
   Rebuilds and moves ignore rings and take the least loaded node, so all survivors receive.

## Computed figures

150 nodes, 10 racks, 3,000 shards x 3, from the planner itself with model nodes. 551,300 three-node combinations exist.

| `--peers-per-node` | Peers | Replication streams per node | Fatal combinations | After a rack loss: most primaries on a node (20 before) | Rebuild sources | Copies sent by the busiest | Peers after the rebuild |
|---|---|---|---|---|---|---|---|
| 4 | 4.0 | 2.0 | 150 | 30 | 60 | 20 | 23 |
| **8** | 8.0 | 4.0 | 300 | 25 | 120 | 10 | 28 |
| 16 | 15.5 | 7.8 | 599 | 24 | 135 | 10 | 32 |
| 0 | 60.9 | 34.9 | 2,982 | 24 | 135 | 9 | 67 |

8 is the default: its busiest source sends 10 copies against 9 without a limit, with a ninth of the streams and a tenth of the fatal
combinations. The last column is a known cost: an index keeps its wider peer set after a rebuild until it is deleted.

Placing 3,000 shards on 150 nodes takes 26 ms, and 20,000 on 1,000 nodes 0.49 s, in batches of about 1,000
(`BenchmarkInitialPlacement`, shared EPYC VM).

## Measured cost

30 node processes, 10 racks, 600 shards, single writes offered at 12,000/s through all nodes; three alternating runs, 6 s sampled from `/proc`
over all server processes. The machine was shared and overloaded (load average 100 to 195 on 32 cores), and several runs fell short of the offered rate, so the CPU
figures are inflated and noisy. The count of write system calls repeats much better.

| `--peers-per-node` | CPU µs per write | Write system calls per write |
|---|---|---|
| 4 | 647, 553, 594 | 6.63, 6.58, 6.60 |
| 8 | 726, 643, 696 | 7.20, 7.22, 7.39 |
| 0 | 710, 705, 868 | 7.99, 7.93, 8.19 |

8 peers save 10% of the system calls against no limit, and 4 save 17%; the CPU difference between 8 and no limit is within the noise. That is less than
expected. A node led at most 400 writes/s here, a sixth of the target, so few batches fill even with two streams; and forwarding from the receiving node to the primary
goes between all node pairs whatever the placement. The default stays at 8, because 4 doubles the busiest rebuild source's share and leaves some survivors of a rack loss with 50% more primaries.

## Balancing

Usually only the newest index takes writes, so each index is balanced first and the totals second. A copy or a primary moves if that
lowers the sum of squared per-index counts, or keeps it and clearly lowers that of the totals, so balancing terminates. It pauses while a
node that may return is down. [Placement by free space](placement-by-free-space.md) adds the disks to this.

## Wrong guesses

- With independently shuffled rings, 8 peers rebuilt no faster than 4: 75 sources, the busiest sending 20 copies. By chance both rings put
  mostly the same racks next to the lost one. The second ring now permutes the first one's rack order by a coprime stride: 120 sources, 10 copies.
- Adding 4 nodes to 12 took 133 moves where 120 suffice. The first guess was that sources fell below the mean; a rule against that changed
  nothing (133) and was dropped. A trace showed the cause: when the new nodes were at their recovery limit, copies went to the second-best
  node and moved again later. A move now waits for the best target: 122.
- Handing off a surplus primary was first part of repair, which has no backoff, so a member that did not answer seals would have kept the
  shard sealed nearly all the time. Found by review; it is now part of balancing, which backs off for 10 s.
- After a rack returned, restoring its 300 primaries took 539 handoffs in the model (107 for 60 on 30 real nodes, where it was noticed): survivors
  passed primaries to each other first. Moving only from nodes above the mean gave 465. A first pass that also requires a target below the mean gives 300
  (60 on the real nodes), and a second, unrestricted pass runs only when the first finds nothing.
