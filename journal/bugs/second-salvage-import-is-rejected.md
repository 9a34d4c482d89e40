# A second salvaged file cannot replace the first one's older versions

**Found by** a model-run test of the fixes.

Severity: low (exit 1 names the lines; `--replace-existing` on those lines stores them)

Promise: runbook, "Damaged copies": only clients' later writes are kept

Trigger: import the salvage of a stale copy, then that of a current copy; internal versions

Effect: the newer lines are rejected

Cause: the first import writes in the new term, so `max_primary_term` takes it for a client's write

In 99148f8: no, a regression

**Why the import cannot decide.** Take two runs. In one, the first import stores key K with version 1 and source S. In the other, a client writes S to K after `accept-data-loss`, and gets version 1.
The stored records are equal. The second import must replace the first and keep the other, so no rule over today's records is right in both. A mark on imported records would need a new bit in the log, the tables and
the wire format. That was not built, because the import refuses with exit status 1 and loses nothing, and the runbook's single `salvage` over all copies avoids the case.

**A second review** found that the bit would not suffice. The two files can be from different histories, whose versions start again, so a marked record would be replaced silently by an older line with a higher
version. Each imported record would need its original position too. Listing older versions in a salvaged line does not help either: it cannot separate the two runs above, and a separate `salvage` lacks those versions.

**Failed attempt.** A prototype listed the version and source of each earlier record of the key in the line, and the import replaced a stored document that equalled one of them. On real processes, the script passed.
With the first import replaced by a client's write of the earlier source, the prototype overwrote that acknowledged write and did not list the line, whereas the current import rejects it. It was discarded.
The comparison of positions that [was tried after a recovery](missing-copy-import-rejects-updates.md) does not apply, because an import gives each record a new position.

**Fixed** in 0.5.0: [a merged record stores its origin](../record-merge.md). The test is `TestSalvagedCopiesCanBeImportedInEitherOrder`.
