# The primary merges salvaged records

## Problem

`salvage` and `import` had to decide which of two records is later, without knowing whether both came from one history. They guessed from term numbers, the end of term 1, identical records,
the ids of kept copies, and versions of at least 2^30. The `bug-salvage-*.md` files record the results, and most of those fixes left a narrower case open. Three remained in 0.4.0:

- An import deleted an acknowledged document that two intact copies held, and exited with 0. A deposed primary's uncommitted deletion was recognized only while the next term's no-op was still in a log.
- [A second file could not replace the first one's records](bugs/second-salvage-import-is-rejected.md), because an import looked like a client's write.
- [The updates of a copy that a recovery had lacked were rejected](bugs/missing-copy-import-rejects-updates.md), because only term 1 was known to be common.

## Decision

`core/recordmerge` has two pure functions, and both use only `lineage.Compare`. [The protocol](../docs/protocol.md#merging-records) has their rules.
`SelectRecords` chooses the last record of each history from a set of copies. `Decide` runs on the primary, so no client's write can come between the comparison and the write.
Each line carries an origin, which is its `seq_no` and its copy's lineage, and a merged record stores it.

A program merges a record by sending `version_type=merge` with an origin from `recordmerge.NewOrigin`, or by passing the lines of `documents.AppendSalvagedLine` to `transfer.Import`.

| Question | Chosen | Rejected, by reasoning unless a result is named |
|---|---|---|
| Where a line has its lineage | In the line, limited to the last 16 terms: about 30 characters per term | A header line, which `grep` would lose when an operator selects lines. The whole lineage, which grows with every restart |
| Which terms | The copy's last ones | Those that end at the record. A record from before the upgrade would have no id at all, whereas one later shared term proves it |
| What a merged record stores | The whole origin | Only the term's id and the `seq_no`. Importing the latest file first would then make a conflict of every older record from an earlier term |
| Uncommitted entries | Never merged. They are omitted if an ordinary promotion replaced them, and listed otherwise | Omitting only those that are seen to be replaced. The deposed primary's directory alone cannot show that. Commit records make this cheap, because every member knows that an acknowledged write has committed |
| A key without a record | A conflict, if a purge or an expiry has removed anything written since the fork | Always storing it, which brought back deleted documents after `--tombstone-retention` |
| Concurrent writes with timestamps | A conflict, which `--prefer-higher-version` resolves | Taking 2^30 for a timestamp, which silently undid forced repairs and writes without a version. A flag on such records, which the next external write would clear |
| The wire form | An external write whose position limit precedes every write | A new condition, with which a recovery would need `finalize-upgrade` and therefore every node |

A merge of version 1 without an origin can replace nothing, so the role `create` allows it. That also fixed [the import for such users](bugs/import-refuses-create-grant.md).

## What the model found

The model test keeps, for each record, the set of client writes that it includes, and checks every decision against those sets. Its 1,500 seeds per test have forks, reused term numbers, missing ids, equal writes,
deposed primaries, unreadable records, purges, expiries, and files that are imported repeatedly and in any order. It detects all 14 mutations of `tests/mutation/record_merge_test.go`.

It found one mistake in the first version. An uncommitted entry was omitted whenever another copy had a later term without a loss of data, although the entry's own copy could be from after such a loss.
Both copies must now name the same last loss, and must not differ within the committed entries.

The simulator also salvages every copy, alone and with all others, before and after its faults end. It checks each selection and each decision against the whole logs, and detects three of those mutations too.
It does not send merges as writes, so stored origins are covered only by the model and by the tests on real processes.

## What changed for the scripts and tests

Every script about salvage and import passes unchanged. Two tests changed with the documented behavior:

- `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` expects the document with timestamps to be listed, and then stores it with `--prefer-higher-version`.
- `TestPlainImportOfARestoredIndexKeepsLaterWrites` expects a restored line not to replace a different document in an unrelated index. The import cannot tell such an index from an original that a write has created again, where 0.4.0 silently replaced the later write.

The tests of `_max_primary_term`, `_max_seq_no` and the old selection were deleted with those mechanisms. The model and `tests/operations/salvage_test.go` cover their cases.

## Size and cost

The change added 1,141 lines of product code and removed 656. About 300 of the added lines are `core/recordmerge`, and about 130 are the unrelated fixes for numeric keys, the feed's lines and repeated errors.
`salvage/selection.go`, `salvage/timeline.go`, `State.FindOriginals`, the two request parameters and the primary's rule about timestamps are gone.

An ordinary write pays for one comparison, and 16 bytes in each write, entry and document in memory. A merged record is up to about 350 bytes larger before compression.

## Limits

[A later change](imports-decided-once.md) moved the comparison of versions into the primary too.

- Two copies whose last 16 terms do not overlap, or whose shared terms have no ids, give conflicts instead of decisions.
- Before `finalize-upgrade` a merge has no origin, so it only stores missing keys. A primary that still runs 0.4.0 let a higher timestamp win, until [a later test](tests/request-and-merge-fixes.md) led to a fix.
- An index without replicas has no commit records, so the last acknowledged writes before a crash are listed as unconfirmed.
- After several old disks, an entry that had committed, but that no salvaged copy has a commit record for, looks like a deposed primary's and is omitted. The simulator reached that in 1 of 15,000 seeds with forks (106667),
  where the write had not been acknowledged. Its check exempts exactly this case.
- [A deletion whose tombstone was purged](bugs/separate-salvage-revives-purged-deletion.md) has no line. A copy that missed it, and is salvaged separately or continued by `accept-data-loss`, keeps the document until [the later copy's file is imported](bugs/purged-deletion-returns.md).
- The importer still takes versions of at least 2^30 for timestamps in export lines, because the procedures for mistakes and migrations promise that.
