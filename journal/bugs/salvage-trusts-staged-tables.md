# `salvage` revived documents from an unfinished rebuild, and expired ones

**Found by** [a model-run test](../tests/recovery.md). In each case a record that was deleted or had expired got an origin, so `import` would store it.

| Case | Cause | Fix | Test that fails without it |
|---|---|---|---|
| A directory has an unfinished rebuild. On real processes, 6 of about 340 documents came back in one run, and 11 in another | Staged tables are named like the copy's own, so they counted as committed. They have no lineage, so no other copy could overrule them | Their records are unconfirmed, unless another copy has them too | `TestInterruptedRebuildRevivesNoPurgedDeletion` |
| The same directory was reported as unreadable | A partial table has no footer | It is skipped | `TestPartialTableOfARebuildIsNoDamage` |
| A base copy is salvaged with a log copy. All 81 expired documents came back | A log copy has no summary, so its expiries were ignored | Each committed expiry raises the copy's horizon | `TestDocumentsThatALogCopyHasExpiredAreOmitted` |
| An expiry follows a lost log entry | The summary ends at the gap | The same | `TestExpiryAfterAGapInTheLogCounts` |
| A copy without its manifest is named first | Only the first of equal records is judged, and it had no lineage | A copy with a lineage goes first | `TestCopyWithoutManifestDefersToAnEqualRecordWithALineage` |
| Only such a copy has a record that another has removed | Nothing proves that they share a history | The record is unconfirmed if their term numbers agree | `TestOutdatedCopyWithoutManifestRevivesNoPurgedDeletion` |

| Other option for staged tables | Verdict |
|---|---|
| Ignore them | They can be all that remains of a shard |
| Order them by their term numbers | Two histories can have equal terms |
| Store the transfer's manifest | Exact, and it would also let a restarted target resume with another primary. Not built |

**Limits.** A staged record that was overwritten later still gives an unconfirmed line, which `import` lists.

**A wrong guess.** The first runs revived nothing, because their staged tables were links to an outdated copy, whose equal records came first. The bug needs tables from the primary.
