# A copy stayed damaged after its manifest was put back

**Found by** a model-run test of the storage. After one start without a copy's manifest, the shard stayed red although the file was back.

**Cause.** The node gave the log a flushed `seq_no` of 0 for that copy. The log took the trimmed entries for lost ones, and wrote a permanent damage
record that discarded the later entries.

**Fix.** The node tells the log which positions are unknown. The log reports such a copy as damaged for this start only, and keeps its entries. A gap
in the log itself is still recorded.

**Elsewhere.** A crash between a copy's first manifest and the catalog left the catalog without that manifest's flag until the next flush. A later
loss of the manifest then gave an empty, undamaged copy, whose tables were deleted. `Open` now sets the flag.

**Tests.** `TestStartWithUnknownFlushedSeqNoKeepsTheEntries` and `TestManifestThatIsLostAfterACrashDamagesItsCopy`. I saw both fail without the fixes.

**Cost.** The log keeps all retained entries of such a copy until it returns or is dropped. If one of them is corrupt as well, the log is not trimmed
past it meanwhile.
