# A late state blocked the import of the salvaged newer one

**Found by** a model-run test of the fixes of node identity. A scanner sent "in transit" after `accept-data-loss`, and the import rejected the salvaged "delivered"
with its higher external version. `--keep-existing` and `--replace-existing` got 400 for every salvaged file. `max_primary_term` had introduced both.

**Cause.** The parameter protected every write of a later term, although timestamps do not start again from 1. The import also sent it with forced versions.

**Fix.** A live document whose version is at least 2^30 is compared by version alone. Tombstones stay protected. Forced imports omit the parameter.

**Tests.** `TestEvaluate` and `TestSalvagedLinesCanBeImportedWithForcedVersions`, seen to fail without the fix.

**Cost and limits.** A write without a version on top of a timestamp version is replaced by a higher salvaged version, as it would be by a client's retry.
Small external versions are still rejected, and so are newer lines of a second salvaged file for documents that the first has stored.
