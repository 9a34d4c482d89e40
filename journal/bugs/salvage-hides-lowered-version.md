# The import counted a kept copy's later write as superseded

**Found by** a model-run test of the fixes; earlier builds have it too. A copy that was missing in `recover-cluster` had recreated a document after the purge of its tombstone, or forced a lower version.
The import counted its line as superseded and exited with 0, so `discard-kept-copies` would have deleted the write.

**Cause.** A followed record with a higher version gets a second line to report that, but not if it was an earlier write of the kept history.

**Fix.** It now gets one unless the sources are equal, so the import rejects that line and names the kept one.

**Test.** The case "lowered version" of `TestKeyThatTwoHistoriesChangedHasALineForEach`, seen to fail without the fix.

**Limits.** A higher timestamp still supersedes a line, and so does a higher version that was written after the salvage or is in none of its directories.

**Cost.** More keys get a second line, which an operator must review. Servers are unchanged.
