# A test of encoded request histories, unchecked links and repeated log reads

A model that did not write them tested `58d6c81e`, `da12d582` and `41ab6549`. This review is model-labelled.
It ran on three cores of a machine with a load average of 50 to 130. Only the test of the first find is committed; the other programs were temporary.

## Finds

**One transient I/O error made log entries count as trimmed. Fixed.** `41ab6549` had dropped the second attempt of a read that found nothing. [The bug's file](../bugs/log-read-meets-trim.md) has the effect.
`TestReadIsRepeatedOnceAfterAnError` passes before that commit, fails with it, and passes with the fix. Two consecutive errors still have that effect, as before.

**`verify` misses a flipped bit in the padding of a table's footer. Fixed later.** No read uses those bytes, but the hash of the whole file covers them. This run failed:

```sh
go run ./tests/audit run --upgrade-from RELEASE_0_4_0 --clients 12 --duration 120s --operations 50000 --settle-timeout 120s --seed 5703 \
  --scenarios overlapping,drain,large-updates,replica-count,empty-disk,corruption
```

1. `corruption` flipped a bit at offset 1029 of a table of 1,060 bytes. The comparison after that scenario passed.
2. 25 s later, the nodes of the shard's other two copies were killed. One copy was removed, and the corrupted one became the primary.
3. A check of the file's hash marked that copy damaged. The remaining member had restarted, and had no second member to confirm its log.

The shard then waited for an operator, as the protocol requires after those three faults. The audit skipped its final reads, and counted 17,811 violations for unread keys and overdue documents. Its other checks passed.
After `accept-data-loss` on the restarted member, the shard's one document was readable. The cluster was at version 4, which links no tables.

The miss repeats on three nodes, also with release 0.4.0: `verify` passes after a flip 31 bytes before the end of a table, and marks the copy damaged after a flip at offset 20.
`verify` now hashes the files too. [The bug's file](../bugs/verify-misses-table-padding.md) has the cost.

## What held

| Change | Attempt | Result |
|---|---|---|
| Histories | The old and the new code on the same random entries, with batches of 3,000, 64-bit values, unlogged results, shrinking, export and import | 117 seeds and 4.8 million entries gave equal results. In 25 seeds with dropped origins, whose order of eviction differs, a complete request always had all of its writes |
| Histories | `_bulk` of up to 5,500 items with conflicts, and groups of 7 on one key, while primaries were killed, restarted and paused. One run each with the defaults, with two of four nodes on 0.4.0, and with `HistoryLength` 8 | 5.2 million items, 63,000 groups and 56 faults. Every result was that of a single execution, and 412,000 documents matched it. 90 retries were answered from a history |
| Histories | `chaos` with blocks of 128 bytes, and a `HistoryLength` of 8 or 1 | Both passed. 815 retries were answered from a history, and 28 met an evicted one |
| Histories | The audit with an upgrade from 0.4.0 and all scenarios enabled, and one of seven scenarios without an upgrade | No violation in 92,459 and 78,586 responses. The run above had `HistoryLength` 8, and no repeated write |
| Links | A returning node with a flipped bit, a corrupted footer, or a zeroed, truncated or deleted table was made the primary, before a snapshot and its restore, a peer's rebuild, or a force merge | In 18 cases, three of them without corruption, every checked document was right, no node kept the file, and no repair looped. The flipped bit was linked without a check, and found by its first use |
| Links | `chaos` with corruption, read errors, old disks and a log retention of 256 KiB | Passed |
| Log reads | Two readers with delayed opens, beside 8,900 truncations and 90,000 trimmed segments, with a `flushTimeout` of 1 ms | None of 44,000 reads was short, mixed two histories or failed for an unflushed entry. The longest took 147 ms. The old code failed within 0.1 s |

A link is named by the hash in its copy's manifest, so it can differ from the primary's file only if it has changed on the disk.

The reordering of indexed searches was reverted before this test. `f01a71a3`, `e4e99d9d` and `c7f248f8` were read, and passed `chaos` with descriptor limits and read errors.
The first run of that was void, because its directory was deleted by mistake before it ended. The first two commits also passed the engine's history test for 60 s, and its model of indexed queries.

## The cost of the encoding

These are single runs on a history that has received 400,000 writes.

| Operation | Before | After |
|---|---|---|
| Search for a request number of at least 5,000 | 1.2 ms | 0.3 to 0.4 ms |
| Search for a number below 128, whose one byte occurs in most blocks | 1.2 ms | 3.8 ms |
| Start of a generation | 5 ms | 12 ms |
| Export | 54 ms | 68 ms |

## Not covered

- A table that is replaced by another valid one of the same size. By the code it is served until the scrub hashes it, as after a catch-up from the log.
- A log read that always takes longer than the log needs to repeat and trim its entries. The number of attempts has no bound.
- A log copy that meets a read error on real processes. That effect is from reading `fetchRead.sendEntries`.
- Power cuts, the race detector, and histories at their largest length on real processes.
