package storage

import (
	"math"

	"syncset/internal/background"
)

// Lags are in runs of the copy whose merges lag most.
const (
	// Tuning.MergeRate doubles with every doublingLag.
	doublingLag = 4
	// Beyond urgentLag, merges have a rate that the latency of writes does not lower. It starts at
	// 1/urgentRateDivisor of Tuning.MergeRate, and doubles with every run.
	urgentLag, urgentRateDivisor = 8, 4
	// Beyond maxMergeLag, GetBacklog rises to 1 over backlogLagRange.
	maxMergeLag, backlogLagRange = 16, 24
)

func (s *Store) getMergeLag() float64 {
	return math.Float64frombits(s.merges.maxLag.Load())
}

// GetBacklog returns how far merges lag behind flushes, from 0 (not at all) to 1.
func (s *Store) GetBacklog() float64 {
	return min(max((s.getMergeLag()-maxMergeLag)/backlogLagRange, 0), 1)
}

// chooseMergePace gives merges on a busy disk, whose jobs have pacedRate, no more than stops their lag from growing.
// The resulting rate is continuous in lag. After a step, hundreds of copies would be merged in one burst.
func chooseMergePace(mergeRate, pacedRate, lag float64) (bytesPerSecond float64, priority background.Priority) {
	lag = min(lag, maxMergeLag)
	normalRate, urgentRate := mergeRate*math.Exp2(lag/doublingLag), mergeRate/urgentRateDivisor*math.Exp2(lag-urgentLag)
	if lag <= urgentLag {
		return normalRate, background.PriorityNormal
	}
	return max(urgentRate, min(normalRate, pacedRate)), background.PriorityUrgent
}

// GetBackgroundCount returns the number of running range scans, which include those of merges.
func (s *Store) GetBackgroundCount() int {
	return int(s.scanCount.Load())
}
