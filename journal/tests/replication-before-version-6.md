# Replication, failover and expiry

A model-run test of commit `a0859184`, with the unchanged binary as separate processes. It found one wrong answer, which was a lead without a script.
No run lost an acknowledged write within the fault model otherwise.

## Finds

| Script | Promise | What happens |
|---|---|---|
| `lost-segment-empties-moved-copy` | G10, O14 | A shard without replicas moves to a node that is flushing. If that node crashes within about a second and loses a log segment, the copy is promoted empty. Acknowledged documents answer 404, and `status` does not name the shard. The fix that `disks/lost-segment-empties-new-index` suggests does not cover it |

## Covered

**Read:** replication, forwarding, failover, log copies, the log, the engine, rebuilds, time marks, lineages and the feed. Parts of placement, failure detection and the controller.

**The history checker:** four runs of about 3 minutes, with 225 faults and no violation. All used tiny log segments and log retention.

- Three copies with slow rebuilds.
- One replica in four racks.
- `min_in_sync_copies: 3`.
- Five controllers with the shortest failure and election timeouts, and a rebuild delay of 1 ms.

**A new checker:** ten runs of 2 to 4 minutes, with about 500,000 acknowledged writes. Each key has one writer and a set of possible values.
It checks gets, write results, searches in a secondary index, scrolls, two feed consumers with their 410s, early expiry, early tombstone purges and `verify`.
It is not included. Its one report was its own bug, a version that it raised after a refused write. Its faults were:

- Power cuts of one, two or all nodes, also with all controllers; pauses; isolation; full disks; `_forcemerge`.
- Drains and changes of the replica count from 0 to 3, interrupted by power cuts.
- Swapped and new addresses, changed racks, and starts with an empty directory before the original returns.
- Flipped, zeroed, truncated and deleted files, and one old disk, also on a primary or a log copy while two of three nodes are down.
- `EIO`, `ENOSPC` and `ENOMEM` from file system calls on several nodes, followed by a power cut.
- Tombstone retentions of 3 to 30 s, a memory budget of 32 MiB, and atomic groups of two 16 MB documents.

One run ended with two shards waiting, as documented: the primary was damaged, and the log copy's node had restarted.

**Single experiments, without a find:**

- 17 kinds of request, each alone on its index, under 12 lasting faults. The first lead below comes from these.
- The lateness of expiry after failovers, handoffs, restarts and full disks. It was at most 1.8 s.
- A sole copy's manifest, table or segment that is lost and returns after the log was trimmed, in 18 combinations.
- 24 concurrent writes of 15 MB beside a paused or cut-off replica. It is not known whether a send queue overflowed.
- Two walks through lasting faults, with 2 and 4 copies. The longest write stall was 0.8 s.

## Not covered

TLS, cluster version 4, two old disks, `recover-cluster`, torn sectors, Raft snapshots under faults, and clusters above seven nodes.
The shards had a few MB to a few tens of MB, and the load was low. Flow control, the transport and the scrubber were not read.

## Leads

| Lead | Evidence |
|---|---|
| A promoted copy that cannot commit its no-op serves gets, counts, searches and scrolls, but the feed answers 503 for as long as that lasts (`touchesInheritedEntries` in `internal/core/replication/read.go`). This occurred with two of three nodes down and no spare, and with full disks and one failed node. O12 says that reads continue, but F5 permits unavailable shards. A standby reads the feed too, so it probably cannot fetch the last survivor's writes | ran; standby not tried |
| A log copy never enters the engine's catalog, so the find needs no running flush for it. A new log copy that loses its segment may count as an empty witness. Beside one old disk on the primary, that would lose writes with default settings | read only |
| The periodic save of the cluster state ignores `ENOSPC`, which would extend the find's second on a full disk | read only |
