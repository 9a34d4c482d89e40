# The tail merged nothing that was written 16 terms after the position

**Found by** a model-run test of the connectors. Three changes were conflicts, although the new site had written nothing.

**Cause.** An origin has the last 16 terms, so it lost the term of the standby's position.

**Fix.** A tail's origin keeps the first two terms and the last 14. The second has no id, so it only marks the end of the first.

**Test.** `TestTailOriginProvesOnlyTheCommonHistory`, and the model of `core/standby`, which now writes after many terms and detects the mutation that restores the bug.
