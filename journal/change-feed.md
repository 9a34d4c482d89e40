# The change feed and scroll

## Problem

Billing could not see each scan once: polling by time missed 1,081 of 20,000, because scans arrive late. Scan helpers and elasticdump
could not read at all. A follower must lag by at most 100 ms at p99 and cost at most 15% of the CPU, on 3,000 shards.

## Design

A cursor is (history id, after seq_no, through seq_no, key) per shard, in a checksummed token with the index's UUID. No node keeps state for a reader.
A page comes from the first of three sources that has it:

| Source | Order | Used for |
|---|---|---|
| The primary's tail, which keeps 250 to 500 ms of applied entries while it is followed | seq_no | Followers |
| The log on disk | seq_no | A consumer that resumes |
| The engine, in a fixed window of seq_nos | key | A new consumer, or one behind the log |

A scroll and an export are the window of all seq_nos without tombstones. They use the released `ReadExport`, so they work before finalization.

- **A new consumer always starts in the engine**, even if the log is whole. From the log it would get expired documents, and any expiry during its
  catch-up would refuse its cursor.
- **A new window ends at the position of the engine's view**, not at the position when the read was confirmed. With the latter, a key that is
  rewritten between the two is omitted from a page that says `caught_up`.
- **Groups in key order.** The engine does not store group boundaries, but a group has one routing value, so a page ends between routing values.
- **History id.** It is the term in which the history began, so it never repeats and is ordered: a primary with an older state waits instead
  of answering 410. The cluster-wide recovery id was simpler, but would make billing reread 40 TB after a `recover-cluster` that lost nothing.
- **Ranges of shards.** One request per shard and 65 ms is 46,000 requests/s for 3,000 shards. `shard=0-31` makes that 1,450. The cost is that an
  unavailable shard delays its range by the request timeout.

### Long polls

| Option | Verdict (from reading the code; only the last was built) |
|---|---|
| Park the attempt at the primary | It holds credit and an admission ticket, and its missing reply makes the primary a suspect |
| Poll from the front end | A lag below 100 ms needs 60,000 confirmed reads/s on 3,000 idle shards |
| An empty read registers its node, and the next commit sends one notice | Chosen. The wait is in the HTTP handler. A new term, or a poll every 2 s, covers a lost notice |

A waiting consumer that was caught up sleeps 65 ms before its read. The flag is in the cursor, so this costs no extra read.

### Scroll

The scroll id holds the search and the position. A retry therefore returns the same page, where OpenSearch skips one, and a node failure loses nothing.
The cost is that a client must send the latest id; the JavaScript helper and elasticdump do. Python's `helpers.scan` was not run.

## Measurements

`BenchmarkFollowing` and `BenchmarkPages` in `tests/transfer`, at `bcb0f1f`, on an otherwise idle 32-core machine. Three nodes with 20 primaries each get
2,800 requests/s each. Lag runs from a probe write's scheduled send time to its arrival at the consumer. CPU is in cores per node, against the mean of the
5 s phases without a consumer before and after. That baseline itself varies from 0.30 to 0.37.

| Consumer, with a 40 ms batch delay unless stated | Runs | Baseline | With it | Change | Lag p99, ms |
|---|---|---|---|---|---|
| `syncset changes --follow` | 3 | 0.307, 0.369, 0.367 | 0.343, 0.341, 0.376 | +12%, -8%, +3% | 53, 55, 54 |
| One long poll per shard | 3 | the same | 0.355, 0.411, 0.429 | **+16%**, +11%, **+17%** | 50, 51, 52 |
| The same without the batch delay | 1 | 0.356 | 1.211 | +240% | 8 |
| The same without the tail, so from the log on disk | 1 | 0.351 | 0.373 | +6% | 52 |
| `syncset changes` on 3,000 shards, 1,000 primaries per node | 1 | 0.455 | 0.877 | +93% | 57 |

The variants replaced one constant through `go build -overlay`: `feedBatchDelay` or `consumerTimeout` set to 0.

- The cost follows the number of reads. The last row has 50 times the primaries per node of the 150-node cluster.
- One long poll per shard missed the 15% in two runs, so **the delay is now 65 ms**. That sends about 38% fewer requests, and should give about +9% and a p99 near 80 ms.
  An otherwise idle 8-core VM then measured a p99 of 73 to 81 ms and -15% to +14%. Its baselines were 0.521 and 0.543, 0.510 and 0.450, and 0.392 and 0.542 cores, so against
  the lowest alone, the third run cost +30% and +35%. The first runs at 65 ms shared the machine at a load average of 110 to 150: +2%, -2% and +6% CPU, and a p99 of 128, 140 and 107 ms. At 40 ms, a similarly loaded machine gave 162 and 211 ms.
- The tail showed no gain in its one run. It stays because it keeps followers off the disk and out of the queue of scans; that benefit was not measured.
- An earlier prototype had a lag p99 of 45 to 91 ms and at most +14% CPU.

Milliseconds per 1,000 documents of 300 bytes on one shard, one run each, in pages of 1,000 (the commands use 5,000 and 10,000):

| Interface | 30,000 documents | 2 million | Sorting the buffer for each page: 30,000 | 1 million |
|---|---|---|---|---|
| Scroll, the first 20 pages after the fill | 2.6 | 11.2 | 5.3 | 32.6 |
| Feed, the first 20 pages | 2.7 | 2.3 | 4.7 | 2.5 |
| Feed, the whole shard | 2.1 | 2.5 | 4.5 | 2.4 |
| `syncset export` | 3.7 | 2.0 | 4.6 | 2.1 |
| `syncset changes` | 4.4 | 3.1 | 5.3 | 2.9 |
| Resuming after 20,000 changes, from the log | 2.5 | 2.3 | 3.0 | 2.5 |
| The same once the log is trimmed | 3.4 | 3.2 | 3.7 | 2.6 |

The first row's large shard still had a full write buffer. Timing the pages singly (8-core VM, six runs) put 42 to 102 ms in the first page, which sorts that buffer, and 3.1 to 5.2 in the later ones,
against 1.9 to 3.4 on the small shard. Once the buffer is flushed, the large shard costs 2.3 to 2.7 and the small one 1.2 to 2.6. So the cost follows the write buffer, which the memory budget bounds, and not the shard. On the loaded machine, scroll took 4.9 and 6.1 ms
at 30,000 and 1 million documents, against 16.3 and 31.5 with a sort per page. Once a merge has mixed new records into older tables, a resume from the tables
reads one chunk per change at worst. That case was not measured.

## What went wrong

- **Every page sorted the whole write buffer.** That was the worst gap in the first timings: 19 to 39 ms per 1,000 documents on a loaded machine, against 5 ms for a page from
  tables alone. A buffer now keeps its key order and merges in only the new keys.
- **Large documents could stop a reader for good.** Each shard returns at least one document, so a range of shards could fill the memory budget and
  leave nothing for the response. A page now refuses further shards' results once it is full, and their cursors stay.
- **The simulator found a lost history id** within 2,000 seeds: the hand-written `Shard.Clone` did not copy the new field.
- **The first chaos check was wrong.** It reported a scan that returned after its delete. The feed was right: the likely cause is a create that the client had abandoned at a
  paused node, and that ran after its retry and the delete. The pair that is deleted later now has an external version, and the check is unchanged.
  A 7-minute run then passed with 209 faults, 130 consumer kills, 36,650 changes and 3,237 expired documents.
- Six mutations, each with a scripted scenario, show that the simulator's feed checks can fail. Every third seed has consumers; 30,000 seeds passed.
