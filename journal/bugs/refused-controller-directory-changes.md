# A refused controller directory of version 1 changed

**Found by** a model-run test of the operator's tools. Its checksums differed after the refusal, although the manual says "unchanged". No harm was shown.

**Cause.** The version was read after opening `controller.db` for writing, which commits an empty transaction.

**Fix.** The controller reads its identity from the read-only database first. It still creates the lock file if that is missing.

**Test.** `TestOpensDirectoryOfFormatVersion1` compares the database's bytes, and fails without the fix.

**Cost.** A start verifies the database's pages twice.
