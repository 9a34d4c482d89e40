# A second salvaged file cannot replace the first one's older versions

**Found by** a model-run test of the fixes.

Severity: low (exit 1 names the lines; `--replace-existing` on those lines stores them)

Promise: runbook, "Damaged copies": only clients' later writes are kept

Trigger: import the salvage of a stale copy, then that of a current copy; internal versions

Effect: the newer lines are rejected

Cause: the first import writes in the new term, so `max_primary_term` takes it for a client's write

In 99148f8: no, a regression

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operator/second-salvage-import-is-rejected/repro.py` is expected to fail.
