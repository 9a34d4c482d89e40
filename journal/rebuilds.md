# Rebuilds that send only what is missing

An interrupted transfer started again from its first byte, and a copy that returned after its log was trimmed received all of its data again. At 100 MiB/s, a node of 5 TB needs 13 hours for that, even if it missed only one day.

Both now use one mechanism. The target lists the tables that it has staged, by hash and size, and the sender omits those bytes. [full-nodes.md](full-nodes.md#resuming-a-rebuild) has the design and measurements of resumption.

## Changes in the port

- The offer of version 3 needs cluster version 5. Before that, a failed transfer deletes what it has staged.
- A complete staged table is followed by a sync of the directory, which restores had gained meanwhile.
- A node discards staged tables once its disk is full, because no further attempt may come that would notice it.
- The original discarded them when the node's state did not list the copy. A restarted node's state can be older than the copy, so that state must now also have issued the copy's id.
- The previous release named a restore's staged files differently. A node that is upgraded during a restore downloads them again.

## A returning copy

The primary replaces such a copy by an empty one under a new id, and the node keeps the outdated copy until the shard is complete. Before it accepts an offer, the target stages that copy's closed partitions.

| Option | Result |
|---|---|
| Repair the outdated copy in place | Rejected without a prototype. It would be neither its old nor its new state meanwhile, and it may hold the only trace of lost writes |
| Copy the tables locally | Rejected without a prototype. It saves the network, but needs the space and the disk writes of a whole rebuild |
| Hard links (chosen) | They need no space, and the outdated copy stays whole. The protocol and the control plane do not change |

We feared that the paced deletion of the outdated copy would truncate the shared files. It truncates only a file without links, and a table is linked only while its version is held.

The target reads each linked table to check its hash. A bad one fails that attempt, and the copy then links nothing more, since it would otherwise link the same file on each attempt. A damaged copy is not linked at all.

With real processes, a node that missed 9% of a copy of 17.8 MB received 2.03 MB, or 11%. Partitions were 1 MiB. [A later test](test-of-rebuilds.md) measured copies of 300 MB, also with overwrites.

Limits, from reading the code:

- A partition that a copy has cleaned of garbage, which each copy does at its own time, has other hashes and is sent whole. So is the open partition, which can be all of a copy below `--min-partition-size`.
- On a disk without room for a second copy of the shard, the node still deletes the outdated copy first, because placement reserves the whole size.
- The hash checks yield to requests, but have no rate limit. Their effect on the p99 is unknown.

## Plan for what is not built

1. **Rate.** `79917b8` has `internal/recovery/adaptive_rate.go`, which raises the transfers' limiters while the log's syncs stay fast. Feed it the latency of clients' requests as well, so that it also notices a busy network, and charge the hash checks to a limiter that it controls.
2. **Replicas as sources.** Closed partitions are the same files on all copies, so a target can stage them from any in-sync member before the primary's offer, and the primary then sends only the rest. That needs a service that returns a table by its hash, and no change to replication: the primary's manifest still decides what is installed.
   The target should prefer the member with the fewest outgoing transfers, and that member must hold its runs meanwhile.
3. **Space.** Report the size of an outdated copy's closed partitions as already received, so that a nearly full node keeps them.
