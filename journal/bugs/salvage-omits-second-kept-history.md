# Salvage omitted one of two kept copies' conflicting writes

**Found by** a model-run test of the fixes; earlier builds have it too. Two successive recoveries each kept a copy with its own update of one document. A salvage of both wrote only the second, and the import exited with 0.

**Cause.** A second line needed one kept and one current copy. Two kept copies were taken to have one history.

**Fix.** They are compared like any other pair.

**Test.** `TestEachKeptHistoryHasALine`, seen to fail without the fix.

**Cost.** If merges have removed the evidence that two kept copies share a history, the older one's record is listed as a conflict.
