package storage

import (
	"math"
)

const (
	// The merge rate doubles with every two runs by which merges lag. Beyond maxExcessDepth runs, GetBacklog rises to 1
	// over backlogDepthRange.
	maxExcessDepth    = 16
	backlogDepthRange = 24
)

// GetBacklog returns how far merges lag behind flushes, from 0 (not at all) to 1.
func (s *Store) GetBacklog() float64 {
	return min(max(float64(s.merges.excessRunCount.Load()-maxExcessDepth)/backlogDepthRange, 0), 1)
}

// getSpeedup returns the factor for the pace of merges.
func getSpeedup(excessDepth int64) float64 {
	return math.Exp2(float64(min(excessDepth, maxExcessDepth)) / 2)
}

// GetBackgroundCount returns the number of running range scans, which include those of merges.
func (s *Store) GetBackgroundCount() int {
	return int(s.scanCount.Load())
}
