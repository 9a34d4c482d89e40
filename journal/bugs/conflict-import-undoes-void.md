# The import of a tail's conflicts undid a later void

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** The old site had updated a scan twice, and the new site had voided it once. `import --prefer-higher-version` stored version 3 over version 2, and exited with 0.

**Cause.** The importer compared two counters that the sites had incremented independently, and sent the line again as a plain write.

**Fix.** [The primary decides each line once](../imports-decided-once.md), and compares versions only if clients have set both.

**Test.** `TestOnlyVersionsThatClientsHaveSetAreCompared` and `TestModelOfTheProceduresReplacesNoLaterWrite`.
