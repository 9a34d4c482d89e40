# The import of a restored index undid the repair of a version

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** A snapshot had a state with a timestamp of the year 2100. After its repair and a later state, the procedure for wrong deletes stored the wrong version again.

**Cause.** The importer took every later, lower timestamp for a late scan that had arrived while the document was missing.

**Fix.** A record remembers that a write has lowered its key's version, and no import raises it again by comparing versions. A restored line also beats a later write of its history only if an expiry or a purge can have removed its document, which protects the records of earlier releases too.

**Test.** `TestPlainImportOfARestoredIndexKeepsLaterWrites`, which had expected the wrong result, `TestOnlyVersionsThatClientsHaveSetAreCompared` and `TestModelOfTheProceduresReplacesNoLaterWrite`.
