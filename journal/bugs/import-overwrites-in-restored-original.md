# The retention procedure overwrote a later write if the index had itself been restored

**Found by** a model-run test of the fixes, as a case that [an earlier fix](retention-recovery-overwrites-newer.md) missed. `scans` was deleted and restored, and its retention was shortened before the next snapshot.
The manual's second import replaced `delivered` by the snapshot's `in transit`, and exited with 0.

**Cause.** The export looked for the original by the snapshot's index UUID, and a restored index has a new one. So its lines had no positions.

**Fix.** If no index has that UUID, `_restored_from` lists the indices that were restored from it earlier. They may be from an older snapshot and have reused its later terms, so a line's position ends at their lowest restored term.

**Tests.** `TestPlainImportKeepsLaterWritesOfAnOriginalThatWasRestored`, seen to fail without the fix. `TestRecoveryFromMistakes` restores `scans` first, and so depended on the bug: it expected version 1000 to replace a later
version 500, whereas the manual says that only a timestamp does. That document now has timestamps.

**Limits.** Lines get no positions if the target was created again by a write, or descends from the snapshot's index through two restores and a snapshot between them. `--keep-existing` is safe in both cases.

**Cost.** An export of a restored index searches the list of indices once more. Other requests are unchanged.
