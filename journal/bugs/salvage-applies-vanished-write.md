# salvage applied a write that never committed

**Found by** a model-run test of the operator's tools. A deposed primary's uncommitted delete removed a document that two other copies held.

**Cause.** `salvage` took each key's highest position from every log, also from a suffix that a later term had replaced.

**Fix.** It records where each term begins, and omits a copy's uncommitted entries from there on. That rule alone would empty the copies that `accept-data-loss`
keeps, whose seq_nos are used again too. So a term replaces nothing if a saved state shows a new history before it, or if it begins within the copy's committed
entries.

**Tests.** `TestSuffixIsOmittedOnlyIfALaterTermOfItsHistoryReplacedIt`, which fails if nothing is omitted.

**Cost and limits.** Each log is read twice. Without a directory that has the later term, the suffix is still exported.
