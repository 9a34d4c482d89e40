# `salvage` preferred a late, older version from the new history

**Found by** a model-run test of the operator's tools. After `accept-data-loss`, a node had both its kept copy and a copy of the new history. A late scan had stored an older state in the new one.
`salvage` wrote that state, the import succeeded, and `discard-kept-copies` deleted the only copies of the newer state.

**Cause.** It ordered a key's versions by term alone, so the import's rule that the higher timestamp wins never saw the kept version.

**Fix.** If the newest version is a timestamp, the last version of an earlier history replaces it when that is higher. Within one history the later write still wins, so a forced repair stays.

**Not built.** Skipping the new history's copies: they may be the damaged ones.

**Elsewhere.** The import and the primary already have this rule.

**Test.** `TestHigherTimestampOfAnEarlierHistoryWins` fails without the fix.

**Limit.** A version that was repaired with `force` after the acceptance of data loss loses against the kept one, as it does in the import.
