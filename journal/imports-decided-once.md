# The primary decides each imported line once

## Problem

[The primary merged salvaged records](record-merge.md), but the importer did not accept its answer. After a conflict it read the key with `_mget`, compared versions, and sent the line again as a plain external write.
That read hides tombstones, cannot tell a counter from a version that a client has set, and is over before the write. Six scripts showed an acknowledged write replaced, dropped or revived, with exit status 0.

## Decision

The import's flags are options of the merge. `Decide` still orders two records by their lineages alone, and `ApplyOptions` follows it in the same step of the primary. The importer reads a conflicting key only to choose a counter or a message.

The hard part was to know whether a client has set a version.

| Option | Verdict |
|---|---|
| Trust the operator's flag, as before | One index has both kinds: voided scans and parcel states |
| Count versions of at least 2^30 as external | Sequence numbers such as 5 and 9 could never be compared, and an `_update` of a state gives a counter that looks like a timestamp |
| Ask `index.version_time_unit` | Most indices lack it, and it says nothing about one record |
| A flag on every external record | Earlier records lack it, so their timestamps could not be compared, and it changes the lines of every usual record |
| A flag only where the rule of 2^30 is wrong | Chosen. It is exact for new records, gives earlier ones the old rule, and is zero for timestamps and counters |

A second flag says that a write has lowered the key's version. The first design of the merge had rejected such a flag because the next write would clear it, so each write now inherits it.
Comparing a timestamp with the clock instead does not work without its unit: the year 2100 in milliseconds is below today in units of 100 microseconds.

The options travel in the term of the write's expected position, which 0.5.0 only compares with zero. Such a primary decides by the lineages, and lists the rest, so only the two stored flags need cluster version 6.

## The model

`TestModelOfTheProceduresReplacesNoLaterWrite` runs nine procedures in random order, with their lines interleaved, beside writes of every version type, repairs, deletions, purges, expiries, failovers and forks. It keeps the true history of each record, and
requires a reason for each line that is stored or dropped. Its 1,500 seeds reach all nine outcomes. A tail is modelled as the salvage of a running history; the copied prefix of a standby has its own model.

Two first attempts were too weak. The model of damaged copies almost never purged a key's last write, so it passed without the fix until its steps were made to do that.
A tombstone that is raised with its origin, which lets a later line revive the document, is too rare for the model, and has a test of its own.

## Cost

An ordinary write pays for a few comparisons on the primary. An entry with a flag is one byte longer, and a stored record is no longer. Every line of a restored index now has an origin, about 30 characters for each of up to 16 terms.

## Limits

- A plain export line has no origin, and is still written as an external version. `--replace-existing`, and `--keep-existing` for lines that are not salvaged, override deletions on purpose.
- A standby's pages and forced writes do not carry the first flag, so their records follow the rule of 2^30.
- An older copy's file that is imported before the later copy's still revives purged deletions until the later import [deletes or lists them](bugs/purged-deletion-returns.md). Nothing in the shard or the first file knows of those deletions.
