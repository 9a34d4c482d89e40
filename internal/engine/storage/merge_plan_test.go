package storage

import (
	"testing"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
)

// appendRun adds a run to the open partition.
func (v *version) appendRun(size uint64) {
	v.state.Applied.SeqNo++
	v.runs = append(v.runs, &run{Run: Run{LastSeqNo: v.state.Applied.SeqNo, LiveSize: size, CleanSeqNo: ^uint64(0)}})
}

func TestMergesRewriteAPartitionOfSmallFlushesAboutTwice(t *testing.T) {
	const flushSize, partitionSize, maxRunCount = 2 << 20, 800 << 20, 26
	v, mergedSize := &version{}, uint64(0)
	for range partitionSize / flushSize {
		v.appendRun(flushSize)
		for plans := v.planMerges(&DefaultTuning); len(plans) > 0; plans = v.planMerges(&DefaultTuning) {
			plan := plans[0]
			v.runs[plan.end-1].LiveSize, mergedSize = plan.size, mergedSize+plan.size
			v.runs = append(v.runs[:plan.start], v.runs[plan.end-1:]...)
		}
		if len(v.runs) > maxRunCount {
			t.Fatalf("the partition has %d runs, expected at most %d", len(v.runs), maxRunCount)
		}
	}
	if amplification := float64(mergedSize) / partitionSize; amplification > 2 {
		t.Errorf("amplification=%.2f, expected at most 2", amplification)
	}
}

func TestCopyThatLagsMostIsMergedFirst(t *testing.T) {
	s := &Store{copies: map[protocol.CopyID]*storedCopy{}}
	s.options.Tuning = DefaultTuning
	for copyID, runCount := range map[protocol.CopyID]int{1: 16, 2: 40, 3: 20} {
		s.copies[copyID] = &storedCopy{current: &version{}}
		for range runCount {
			s.copies[copyID].current.appendRun(1 << 20)
		}
	}
	due := s.listDueMerges()
	if len(due) != 3 || due[0].copyID != 2 || due[1].copyID != 3 || s.getMergeLag() != 9 {
		t.Errorf("due=%+v and lag=%g, expected the copies 2, 3 and 1, and 9", due, s.getMergeLag())
	}
}

func TestMergeRateOnABusyDiskRisesWithoutAStep(t *testing.T) {
	const pacedRate = 16 << 20
	previousRate := float64(pacedRate)
	for lag := 0.0; lag <= maxMergeLag; lag += 0.25 {
		bytesPerSecond, priority := chooseMergePace(DefaultTuning.MergeRate, pacedRate, lag)
		if priority != background.PriorityUrgent {
			bytesPerSecond = min(bytesPerSecond, pacedRate)
		}
		if bytesPerSecond < previousRate || bytesPerSecond > 1.25*previousRate {
			t.Fatalf("lag=%g gives %.0f bytes per second, expected up to 25%% more than %.0f", lag, bytesPerSecond, previousRate)
		}
		previousRate = bytesPerSecond
	}
	if previousRate < 1<<30 {
		t.Errorf("merges have %.0f bytes per second when flushes slow down, expected at least 1 GiB", previousRate)
	}
}
