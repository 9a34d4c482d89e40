package storage

import (
	"math"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	defaultLevel0Depth = 12
	// The compaction rate doubles with every two sublevels by which level 0 exceeds Options.Level0Depth
	// plus allowedDepthGrowth. Beyond maxExcessDepth, GetBacklog rises to 1 over backlogDepthRange.
	allowedDepthGrowth           = 4
	maxExcessDepth               = 16
	backlogDepthRange            = 24
	baseCompactionBytesPerSecond = 24 << 20
)

// GetBacklog returns how far compactions or merges lag behind flushes, from 0 (not at all) to 1.
func (s *Store) GetBacklog() float64 {
	return min(max(float64(max(s.excessDepth.Load(), s.merges.excessRunCount.Load())-maxExcessDepth)/backlogDepthRange, 0), 1)
}

// getSpeedup returns the factor for the pace of compactions or merges.
func getSpeedup(excessDepth int64) float64 {
	return math.Exp2(float64(min(excessDepth, maxExcessDepth)) / 2)
}

func (s *Store) setLevel0Depth(depth int64) {
	s.excessDepth.Store(max(depth-int64(s.options.Level0Depth)-allowedDepthGrowth, 0))
	s.fileSystem.compactionBytesPerSecond.Store(int64(baseCompactionBytesPerSecond * getSpeedup(s.excessDepth.Load())))
}

func (s *Store) signalMaintenance() {
	sendSignal(s.maintenanceSignal)
}

// runMaintenance runs after every ingestion and compaction of the database.
func (s *Store) runMaintenance() {
	for waitForSignal(s.lifetime, s.maintenanceSignal) {
		s.setLevel0Depth(int64(s.database.Metrics().Levels[0].Sublevels))
		s.invalidateViews()
		if copyID, isFound := s.findPurgeableCopy(); isFound && !s.isPartitioned.Load() && s.fileSystem.getFailure() == nil {
			if err := s.runPurgeStep(copyID); err != nil {
				s.reportReadError(copyID, err)
				timeutil.SleepFor(s.lifetime, compactionRetryInterval)
			}
			s.signalMaintenance()
		}
	}
}

func (s *Store) reportReadError(copyID protocol.CopyID, err error) {
	if err != nil {
		s.options.OnReadError(copyID, err)
	}
}
