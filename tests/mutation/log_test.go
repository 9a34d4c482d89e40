package mutation

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const (
	logBoundsSource      = "../wal/bounds.go"
	logFillerSource      = "../wal/filler.go"
	logFingerprintSource = "../wal/fingerprints.go"
	logLazyMarkerSource  = "../wal/lazy_marker.go"
	logWriterSource      = "../wal/segment_writer.go"

	fillerComparison = "binary.LittleEndian.Uint64(data[offset:]) == computeFillerWord(generation, offset)"
)

// logMutations are each detected by one test of package wal.
var logMutations = map[string]struct {
	testName string
	patch
}{
	"count every defect as torn":     {"TestCorruptLastBatchIsNeverCut", patch{logBoundsSource, "size = extendSyncedSize(generation, previous, data, records, size)", ""}},
	"count zeros as filler":          {"TestCorruptLastBatchIsNeverCut", patch{logFillerSource, fillerComparison, fillerComparison + " || binary.LittleEndian.Uint64(data[offset:]) == 0"}},
	"count 0xFF as filler":           {"TestCorruptLastBatchIsNeverCut", patch{logFillerSource, fillerComparison, fillerComparison + " || ^binary.LittleEndian.Uint64(data[offset:]) == 0"}},
	"search past the batch's end":    {"TestCorruptLastBatchIsNeverCut", patch{logFillerSource, "+ max(batchSize, blockSize)", "+ max(batchSize, blockSize) + fillerWordSize"}},
	"search only the first block":    {"TestTornLastBatchIsNoDamage", patch{logFillerSource, "+ max(batchSize, blockSize)", "+ blockSize"}},
	"recycle without a refill":       {"TestRecycledSegmentWithoutFingerprintsIsRefilled", patch{"../wal/retention.go", "err := spare.growFile(capacity, pause)", "var err error; spare.capacity, spare.fingerprints = capacity, make(fingerprints, capacity/blockSize)"}},
	"reuse an erased segment":        {"TestErasedSegmentIsRefilledDespiteItsFingerprints", patch{"../wal/retention.go", "!isErased && l.lazyMarker", "l.lazyMarker"}},
	"forget a segment's growth":      {"TestRandomBatchesInReusedSegmentsSurviveFaults", patch{logWriterSource, "w.fingerprints.appendBlocks(buffer[:size])", "append(w.fingerprints, make(fingerprints, size/blockSize)...)"}},
	"keep a segment's old end":       {"TestLargeRecordsLeaveNoOldBytesInReusedSegments", patch{"../wal/writer.go", "if closed.hasOldBytes {", "if false {"}},
	"keep an old end after a crash":  {"TestOldBytesAreOverwrittenAfterAPowerLossAtAnyOperation", patch{"../wal/load.go", "current.oldBytesOffset = oldBytesOffset", "_ = oldBytesOffset"}},
	"forget an overwritten end":      {"TestIndexFileDescribesTheOverwrittenEndOfItsSegment", patch{"../wal/old_bytes.go", "closed.oldBytesOffset, closed.fingerprints", "closed.oldBytesOffset, nil"}},
	"recreate a lost segment":        {"TestOverwriteOfOldBytesRecreatesNoLostSegment", patch{"../wal/old_bytes.go", "\tinfo, err :=", "\t_, _ = d.createSegment(closed.generation, blockSize, nil)\n\tinfo, err :="}},
	"ignore the fingerprints":        {"TestTornLastBatchIsNoDamage", patch{logFillerSource, "|| previous.containsOldPart(", "|| false && previous.containsOldPart("}},
	"ignore a tear in the header":    {"TestTornLastBatchIsNoDamage", patch{logFingerprintSource, "offset == startOffset &&", "false &&"}},
	"trust an old first word":        {"TestCorruptLastBatchIsNeverCut", patch{logFingerprintSource, " && endsWithPadding(data[:offset+batchHeaderSize], generation)", ""}},
	"allow an equal sector":          {"TestBatchThatCouldSeemTornWaitsForItsMarker", patch{logFingerprintSource, " || old.hasEqualSector(next)", ""}},
	"allow duplicate old sectors":    {"TestBatchThatCouldSeemTornWaitsForItsMarker", patch{logFingerprintSource, "ambiguous[checksums[index]] = true", ""}},
	"skip an ambiguous marker":       {"TestBatchThatCouldSeemTornWaitsForItsMarker", patch{logLazyMarkerSource, "if isAmbiguous {", "if false && isAmbiguous {"}},
	"leave the filler unsynced":      {"TestSpareSegmentHasDurableFillerOrFingerprints", patch{logWriterSource, "w.capacity = capacity\n\treturn w.file.SyncData()", "w.capacity = capacity\n\treturn nil"}},
	"use filler outside the range":   {"TestUnreportedFirstBatchMayHaveAnyContent", patch{logBoundsSource, "generation>>32 <= b.last ||", "true ||"}},
	"trust the range of an old slot": {"TestCorruptFirstBatchWithLostMarkerSlotIsDamage", patch{logBoundsSource, " || b.isMarkerLost && len(records) > 0", ""}},
	"use filler at format 4":         {"TestSegmentWithoutFillerWordsIsNoDamageWithoutLazyMarker", patch{logBoundsSource, "if b.hasLazyMarker {", "if true {"}},
	"write no lazy marker":           {"TestRevertedBatchIsDamageOnceItHasAMarker", patch{logLazyMarkerSource, "channels.SendSignal(l.lazyMarker.wakeup)", "_ = channels.SendSignal"}},
	"skip a first batch's marker":    {"TestRevertedBatchIsDamageOnceItHasAMarker", patch{logLazyMarkerSource, "isSuspended && !isFirstBatch", "isSuspended"}},
	"skip a required marker":         {"TestRevertedBatchIsDamageOnceItHasAMarker", patch{logLazyMarkerSource, " && !l.lazyMarker.isSuspended", ""}},
	"skip the marker at format 4":    {"TestRevertedBatchIsDamageOnceItHasAMarker", patch{logLazyMarkerSource, "l.lazyMarker.isEnabled.Load() && ", ""}},
}

func TestLogMutationsAreDetected(t *testing.T) {
	for name, m := range logMutations {
		t.Run(name, func(t *testing.T) {
			overlayPath := writeOverlay(t, []patch{m.patch})
			if os.Getenv(enablingVariable) == "" {
				t.Skipf("the patch applies; set %s=1 to build and run it", enablingVariable)
			}
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "../../internal/wal", "-run", "^"+m.testName+"$").CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+m.testName) || strings.Contains(string(output), "panic:") {
				t.Fatalf("%s reports no failed assertion (exit: %v):\n%s", m.testName, err, output)
			}
		})
	}
}
