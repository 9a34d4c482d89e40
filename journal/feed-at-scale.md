# The change feed on 3,000 shards, and after a restore

## Problem

Tried as a new user would, [the feed](change-feed.md) gave wrong bills and did not scale. The documented script counted a correction twice, and everything
again after a restore. Each page made a confirmed read of every shard of its range, so twelve consumers at 200 scans/s added 63% to 68% to the nodes' CPU here, and had tripled it
elsewhere. Each shard could leave a key in the cursor: with the longest keys, that of 256 shards had 527,586 characters. And each shard got an equal share of a page, so a
page of 256 shards had room for three documents of each, and cut routing values.

## Design

**A process remembers which shards are unchanged** (`service/feedwatch`). A read asks the primary for one notice. Until that arrives, the connection ends, the term changes or 10 s pass,
no consumer of that process reads the shard. A read after a notice skips its confirmation: committed entries are right on any primary, deposed or not. Only `caught_up` needs
the confirmation of all shards, so a waiting consumer of more than 16 shards gets it on an empty page and about every 10 s. That is the one weakened behaviour.

**A page reads few shards with large limits.** The first round takes what the changed shards have in memory, and learns their backlogs, which also give `remaining`. Later rounds take the smallest backlogs first.
At most two windows are open, so a cursor has at most two keys. A result that may end inside a routing value is dropped, unless it had the whole page. A first pass is as fast as before: 289,000 to 332,000
changes/s against 236,000 to 298,000 (`BenchmarkFirstPass`, one after the other on a loaded machine).

**A cursor holds its primary's term.** An entry at or below its position with a higher term shows that the seq_no was used again, even if no operator accepted a loss. The primary knows where its own term began,
and the log shows an earlier one by a missing no-op. An unreported loss, a second term and a trimmed log together still go unnoticed; that would need a stored table of terms.

**A restore keeps each shard's last position in the cluster state**, and a snapshot its history id. The 410 then says what to undo. After a recovery the position is known only if the surviving log ends in
the cursor's term, and only to the first new primary. Otherwise the answer is -1, and that shard is read again.

| Option for the undo | Verdict |
|---|---|
| The consumer keeps every version | No: a consumer behind the log never sees the snapshot's version |
| The server lists the lost keys | It no longer has them |
| The consumer keeps each key's highest `_seq_no`, deleted keys included, and fetches those above the survivor | Chosen. The work follows the lost writes |

| Option for the search copy's version | Verdict |
|---|---|
| `_seq_no` | A restore sets it back |
| None | A request of a killed consumer could overwrite a later one |
| A counter in the consumer's database | Chosen |

The example is now Python, because `curl` and `sqlite3` cost a TLS handshake and three processes per page, and the undo did not fit in readable shell.

A cursor of 3,000 full shards needs an estimated 16,000 characters, because about 19 bits of each seq_no differ from its neighbour's. Raising the header limit would cost memory on each of 20,000
connections. So a request that sent its cursor in the URL gets a 400 that names `POST`, before it is given a cursor that it could not send.

## Measurements

`BenchmarkConsumerCost`: twelve consumers of 250 shards each, on three nodes with 3,000 shards. The machine had a load average of 40 to 170 on 32 cores, and phases one after the other
differed by 50% without any consumer. So two clusters run at once, the consumers change sides within each run, and a figure is the geometric mean of both sides. Cells are the nodes' added CPU in three runs.

| Version | 200 scans/s, gateways | 200 scans/s, on the nodes | 8,000 scans/s, gateways |
|---|---|---|---|
| `4e7be89` | 64%, 68%, 63% | | |
| Statuses and unconfirmed reads | 7%, 5%, 6% | **24%, 17%**, 15% | 6%, 9%, 12%; on tmpfs **16%**, 12%, 13% |
| Checking availability only for changed shards | | **23%, 18%**, 12% | |
| The same with a tail of 80 ms instead of 250 (not kept) | | **21%**, 15%, 12% | |
| The same with a batch delay of 150 ms (not kept) | | 15%, 11%, 9% | |
| A batch delay of 200 ms on nodes, for more than 32 shards | | 12%, 8%, 9% | |
| Notices on ticks | 7%, 4%, 4% | | 15%, 9%, 7% |
| Tails swept every 250 ms instead of ticked (final) | 6%, 3%, 3% | 10%, 9%, 7% | 9%, 1%, 8% |

In most runs at 8,000 scans/s the shared disk could not sustain that rate, with or without consumers; the final ones reached 4,800 to 8,100. So the last two gains are not established by themselves. At a sustained
3,000 scans/s the final version adds 4%, 2% and 1% through gateways, and 5%, 5% and 3% on the nodes. Twelve idle consumers added 0.002 to 0.004 cores to all nodes together in four phases; in two others the cluster without them used more.

**Profile of the miss on the nodes.** Of 0.98 added CPU-seconds in 8 s, the feed's handler had 0.31, and 0.11 of those went to the pass over 250 statuses. Most of the rest was thread wake-ups and event-loop iterations.
**Roofline.** A write cost 2 to 3 ms there, nearly all in system calls and wake-ups, with about 14 packet events and three syncs. A change that arrives alone needs three packets and an HTTP exchange, which is about a fifth
of that. So no design with a request per change stays below 15% at this rate: it takes fewer requests, or a gateway. The longer delay costs a lag p99 of 210 ms instead of 80, which misses the earlier target of 100 ms
for large ranges on a node. Through a gateway both targets hold.

## What went wrong

- **A finished window is not a complete copy.** It omits a key that is written again meanwhile. If a restore then loses that write, the consumer has no row to undo, and its position is past the surviving version.
  A cursor now keeps the window's start until it has passed the last entry that the window saw. Likewise a first pass never sees a purged tombstone, whose document a restore can bring back. One bound per cursor
  covered that, until [the review](tests/review-of-the-feed.md) replaced it by one per shard.
- **A wait that read again after every pass spun** when a reply was inconsistent: 47 million reads in a minute against a test's stub. It now does so only for a shard without a requested notice.
- **The simulator found a false 410**: a node that did not know of the finalization advanced a cursor and kept its old term.
- **A mutation went undetected** once the term also revealed the loss in its scenario. The scenario now adds a term and trims the log.
- **A scroll by id found its page size anew on every page** under a small budget: 23 s for 45 MB. Its id now holds the mean size of a hit.
- The first consumer test bounded the number of received documents, loosely enough to allow a full reread. It now requires that unchanged scans are never sent again.

## Faults and their tests

The tests are in `tests/transfer`.

| Fault | Test | On `4e7be89` |
|---|---|---|
| A page ends inside a routing value | `TestPagesEndBetweenRoutingValues` | One of a parcel's three documents |
| 413 under a small budget | `TestLargePagesShrinkToASmallMemoryBudget` | 413 |
| A cursor whose entry is lost | `TestCursorOfALostEntryIsRefused`, `TestCursorIsRefusedAfterAcceptedDataLoss` | The first gets 200, and skips two writes |
| Corrections and deletions are billed; a restore bills twice | `TestDocumentedConsumersStayExact`, also `On3000Shards`; `TestResumeCursorAfterARestore` | No `_shard`, `cause` or `resume_cursor` |
| Purged deletions | `TestDocumentedConsumersStopAfterAPurgeAndNameTheRepair`, `TestResumeCursorAfterAPurge` | The same |
| A cursor exceeds the URL | `TestCursorOf256ShardsWithABacklogFitsInAURL` | 527,586 characters |
| Default range, split, lag | `TestStartNowRemainingAndPartsOfARange` | 400 |
| Expiry during a first pass | `TestExpiryRefusesOnlyACursorThatHasFinishedItsFirstPass` | No `cause` |
| Released cursors | `TestCursorsOfThePreviousReleaseKeepWorking` in `tests/upgrade` | |
