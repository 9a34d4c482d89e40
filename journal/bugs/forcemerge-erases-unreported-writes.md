# `_forcemerge` erased an acknowledged write that a returning node had just quarantined

**Found by** a model-run test of the fixes' neighbours. After two old disks, a repeated `_forcemerge` succeeded directly after the intact node had saved the lost write. No warning was ever seen.

**Cause.** The erasure deleted all quarantined writes of its indices, whatever their class.

**Fix.** The node deletes only routine and obsolete suffixes for an erasure, under the quarantine's lock, and fails while others remain. For a node of 0.5.0, which ignores that request, the handler first reads its report. An erasure after a crash of the whole cluster can now need `discard-quarantine` first.

**Test.** `TestForceMergeKeepsUnprovenWrites`. `TestForceMergeErasesTheQuarantine` had required the erasure of an unproven write, and now uses a routine one.
