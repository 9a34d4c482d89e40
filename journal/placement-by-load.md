# Placement by load, without returns

## Problem

[Placement](placement-by-free-space.md) took the number of copies for their load. And 186 of 147,569 modelled moves returned a copy to a node that it had left, because the leader remembered only a shard's last move, only for moves by number, and only in memory.

## Load

Every 10 s a node reports the writes and reads per second of the shards that it has led throughout. The writes are the growth of `seq_no`, and a read costs one atomic addition. The weights are a guess from the protocol, not measured CPU time, and ignore sizes.

| Option | Result |
|---|---|
| The nodes' CPU time | Not built. It does not say which shard to move, and a move's own transfer raises it |
| Smoothing on the nodes | Not built. A shard's reads would vanish with each handoff, and it would move back |
| One cost of number, space and load | Not built. Every change of the load would move data |
| An order: racks, space, load, number (chosen) | A later rule may not undo an earlier one, so balancing ends under a constant load |

An overloaded node first hands off primaries, which costs milliseconds. Only copies with twice the mean writes move, so one shard that exceeds a node's share does not empty its nodes.

**Wrong guess.** Handoffs first filled their targets only to 1.1 times the mean, as moves do. A node has few peers, which were then all at that limit, and the peak stayed at 1.29. With 1.2 it is 1.24.

| In the model: the busiest node as a multiple of the mean | By number | By load |
|---|---|---|
| 12 nodes, and 8 shards of one node have 67 times the reads | 2.46 | 1.24, with 32 handoffs and no move |
| 12 nodes, and 10 shards of one node have 20 times the writes | 3.12 | 1.23, with 143 handoffs and 7 moves |
| 200 clusters of 6 to 18 nodes, each with 6 Zipf loads in turn: median; 95th percentile; worst. The first column is directly after each change | 1.51; 1.96; 2.47 | 1.24; 1.38; 1.55 |

The last row took 4,006 moves, and returned no copy. Three of its clusters needed more than 25 minutes, because a copy that reaches a node starts that node's five minutes again. A burst of two minutes moves no copy.

## Returns

A move stores a **departure** in its shard: the source, that node's capacity, the copy's size, and the numbers of nodes and shards. Balancing excludes the node while those still hold. A shard keeps six, of about 25 bytes each.
A permanent exclusion was rejected: in a rack of two nodes, a grown disk would never be used. Before cluster version 5 there are no departures, and so no memory at all.

    go test ./internal/core/placement -run GrowingData -v -growth-seeds 1000

| | Moves | Returns without a new node or index, before the size had doubled |
|---|---|---|
| Before | 147,569 | 186 |
| After | 147,964 | 0, and no disk exceeded 90% |

## While a zone is down

On three machines with one down, a node was slow for 7 s and lost its primaries for good: all balancing waited for `--rebuild-delay`. Primaries are now balanced at once if the nodes that may still return are in lost racks, and those are a third of all racks.
Doing that for any lost rack was tried. With ten racks it raised the handoffs of a rack's restart from the necessary 300 to 466. An overloaded node hands off in either case.
