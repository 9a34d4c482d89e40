# The expiry watermark

## Problem

A longer retention revoked the expiries that were due, but its answer waited for no primary. So each primary had to prove that its state was recent, and to hide what it could no longer revoke.
That took a barrier per expiry, a validity period that grew on slow links, a record of each shard's term, and three rules that held requests.
[A round trip above 6 s still stopped all expiry](bugs/slow-barrier-stops-expiry.md), and [a lone survivor could still return documents that vanished later](bugs/hidden-expiry-returns-after-failover.md).

## Design

1. **A due expiry is never revoked.** A raise or removal of the retention first stores the highest due stamp in `Index.expiry_watermark_ns`. The highest expired stamp of a state is the larger of that watermark and the stamp that its clock makes due.
   It never decreases, so a primary acts on whatever state it has.
2. **The change waits instead of the reads.** It sends `ActionAwaitState` to each shard. A primary completes that once it has the state, and has committed its no-op and the expiry. After the timeout the answer is `"acknowledged": false`.
3. **A late stamp is raised above the watermark.** Otherwise a barrier's reply from before the change could expire documents after the acknowledgement.

The committed no-op excludes another member's hidden expiry, whatever stamps the primary has. Every later primary is promoted by a later state.

## Options

| Option | Verdict |
|---|---|
| Write the watermark at each tick | Every tick would send every index with a retention to every node. The clock and the settings imply the same value |
| The watermark alone | A primary that lacks the new state serves a document after the acknowledgement, and then expires it. The mutation "acknowledge a longer retention on a primary that lacks it" shows that |
| Hide documents below the watermark in reads | It does not help a primary that lacks the state, and every read and count of the engine would need a second horizon |
| Hold reads until the watermark is applied | A lone survivor would serve no read. It also misses the stamps that only another member has |
| The wait, with revocable expiries | Not built. By reasoning it keeps the same promise, and it would keep the due documents of a shard that was down during the change. But a change would then cut each shard at another time, and a primary that replays old states would need its barrier again to keep anything |

**Cost.** Documents that reached their retention during an outage now expire after it, even if the retention was removed meanwhile. Release 0.4.0 kept them if no expiry had been logged.
A change of the retention is not acknowledged while a shard of the index refuses writes, although it is in effect. An expiry needs no barrier any more.

## Before `finalize-upgrade`

Release 0.4.0 acknowledges a change at once, and its controllers store no watermark. Its rules therefore stay, in `replication/retention_version4.go`, with their limits.

Two simpler rules were rejected. Treating `RetentionExtension.max_due_stamp_ns` as the watermark would delete, at the upgrade, documents that 0.4.0 has kept and served for months.
Expiring nothing until the finalization would break the bound of an eighth, and fill disks.

## Tests

The simulator's clients send the wait after changes, and its checker then allows no expiry under an earlier retention. Four mutations are caught. The six scenarios `retention_removed_*` now run unfinalized,
and `retention_watermark_*` replace them at version 5. The script with 3.5 s of delay in each direction expired its document about 18 s after the write, with a retention of 10 s.
