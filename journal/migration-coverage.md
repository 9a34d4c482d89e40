# How `compare` proves its coverage, and how a rollback finds deletions

## The problem

`compare` read OpenSearch with the export's reader, so it confirmed that reader's omissions: [52 of 30,000 documents](bugs/sliced-export-loses-shrunk-documents.md) of a shrunk index, and [every document that was rewritten](bugs/compare-skips-rewritten-documents.md).
No test ran against OpenSearch in CI, and the mock had the reader's assumptions.

## Reading OpenSearch

Only the last option was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Keep the reader, and check its hits against `_count` | Beside writers the two never agree, and an omission hides behind a new document |
| Follow each shard beyond its first bound | A rewrite moves a document to another slice, which may have ended |
| A point in time with `search_after` | Pages can be repeated, but it also ends with its node, and needs OpenSearch 2.4 and another permission |
| **A scroll, sliced by id** | Chosen. OpenSearch resolves the alias, divides the documents and counts them, and no write moves one to another slice. It shares nothing with the `_seq_no` reader |

A scroll cannot be continued, so a failure repeats its slice. That is tolerable for a comparison, which stores nothing, and [was not for the export](sliced-export.md).

## The rollback

| Option | Why not, or why |
|---|---|
| Follow the feed from step 6 on | It needs a process for as long as a rollback is wanted, and nothing tells the operator that it stopped |
| Delete whatever the final `compare` reports as missing in syncset | By then OpenSearch takes writes, so a writer that skips syncset would lose acknowledged documents |
| **List those documents while OpenSearch is still blocked** | Chosen. Step 4 proved that the clusters were equal, so each of them was removed in syncset. The feed is read first, so that its cursor covers the deletions after the list |

A document that was deleted, purged and created again with a lower version is not listed. Its line is rejected, so the rollback fails instead of keeping the old document silently.

## In CI

`scripts/with-opensearch` installs conda-forge's build, and lets it choose its ports. The step `opensearch` runs beside `upgrade` and `race`.
