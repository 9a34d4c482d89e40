# While a rack is down, writes keep waiting for a slow disk

**Found by** a run on 24 nodes with one of three racks cut off. Two nodes had log syncs of 3.2 and 3.8 s, and the writes' p99 in the outage was over 20 s. Nothing was lost.

**Cause.** Each shard has only two members then, so it cannot spare the slow one. A log copy replaced a member that had failed, but not one that was late and still made progress.

**Reproduction.** A script delayed each sync of one of nine nodes.

| Delay | Rack down | Writes that waited that long, from 15 s after its start |
|---|---|---|
| 0.2 s | Yes | 197 of 595 |
| 0.2 s | No (`--control`) | 0 of 4,359 |
| 0.4 s | Yes | 0 of 4,105 |
| 2 s | Yes | 0 of 4,136 |

With the longer delays, the disk counted as stalled and the node was declared down. So a constant delay of seconds does not reproduce the large run. There, the nodes [returned again and again](stalled-node-flaps.md).
A primary that is short of CPU time or congested also waits three or ten times as long for a member, but the logs do not show whether that applied.

**Fix.** [A log copy replaces the slow member](../log-copies-for-slow-members.md), without a rebuild. In the script's first row, 0 of 6,037 writes then waited.

**Test.** `TestLogCopiesReplaceSlowMembersUntilTheyKeepUp` replaces the script, and allows no delayed write instead of a tenth. It fails without the fix. The scenario `rack-and-stalling-disk` runs real processes.
