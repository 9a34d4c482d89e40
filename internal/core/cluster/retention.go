package cluster

import (
	"sort"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// MaxRetentionClockStep is the most that one change advances State.RetentionClock.
	MaxRetentionClockStep = 2 * time.Minute
	// RetentionTickCount is the minimum number of ticks of that clock in the retention of any index.
	RetentionTickCount = 64
)

const (
	// A document or a tombstone outlives its retention by 1/driftDivisor of it, which covers a leader's clock that runs fast.
	driftDivisor = 256
	// minStamp is 146 years before the clock's start, which exceeds the longest retention.
	minStamp = -1 << 62
)

// GetMaxExpiredStamp returns the highest stamp with which documents of index have expired.
// No later state returns a lower one. index may be nil.
func (s *State) GetMaxExpiredStamp(index *protocol.Index) int64 {
	retention, clock, dueCount := index.GetRetention(), s.RetentionClock, 0
	if IsStandby(index) { // Its source may have raised the retention since then.
		clock = min(clock, time.Duration(index.StandbyMetadata.GetRetentionClockNs()))
	}
	if retention > 0 && (clock > 0 || !IsStandby(index)) {
		dueCount = sort.Search(int(clock-minStamp), func(offset int) bool {
			return clock-GetAgeStart(index, minStamp+int64(offset)) < retention+retention/driftDivisor
		})
	}
	return max(minStamp+int64(dueCount)-1, GetExpiryWatermark(index))
}

// GetExpiryWatermark returns a value below all stamps if index has no watermark. index may be nil.
func GetExpiryWatermark(index *protocol.Index) int64 {
	if index == nil || index.ExpiryWatermarkNs == nil {
		return minStamp - 1
	}
	return *index.ExpiryWatermarkNs
}

// RaiseAboveWatermark returns the stamp to log for a reading of the clock. A reading that arrives after the watermark
// has passed it would otherwise expire documents that the longer retention was acknowledged to keep.
func RaiseAboveWatermark(index *protocol.Index, reading int64) int64 {
	return max(reading, GetExpiryWatermark(index)+1)
}

// GetMaxPurgedStamp returns the highest stamp with which tombstones of index are older than retention. They age with or
// without an index.retention. index may be nil.
func (s *State) GetMaxPurgedStamp(index *protocol.Index, retention time.Duration) int64 {
	minAge := retention + retention/driftDivisor
	if index.GetOrigin() != nil {
		minAge += MaxRetentionClockStep // A restore counts from the committed clock, which is up to that far behind.
	}
	return int64(s.RetentionClock - minAge)
}

// recordRetentionExtension precedes the change of the settings and the age pause of index, which must not be published yet.
func (e *editor) recordRetentionExtension(index *protocol.Index, settings *protocol.IndexSettings) {
	next := &protocol.Index{Settings: settings}
	delaysExpiry := HasShorterRetention(index, next) || IsStandby(next) && !IsStandby(index)
	if !delaysExpiry || e.isReplayBefore(Version4) {
		return
	}
	maxDueStamp := e.GetMaxExpiredStamp(index)
	if !e.isReplayBefore(Version5) {
		if maxDueStamp >= minStamp { // Otherwise nothing has been due, as during a restore.
			index.ExpiryWatermarkNs = &maxDueStamp
		}
		return
	}
	extension := &protocol.RetentionExtension{MaxDueStampNs: maxDueStamp}
	if previous := index.RetentionExtension; previous != nil {
		extension.MaxDueStampNs = max(extension.MaxDueStampNs, previous.MaxDueStampNs)
	}
	for number := range uint64(settings.ShardCount) {
		extension.PrimaryTerms = append(extension.PrimaryTerms, e.GetShard(index.FirstShardId+number).ResolveHandoff().GetPrimaryTerm())
	}
	index.RetentionExtension = extension
}

// GetShortestRetention returns the shortest index.retention of any index, or zero if none has one.
func (s *State) GetShortestRetention() (shortest time.Duration) {
	for _, index := range s.Indices {
		if retention := index.GetRetention(); retention > 0 && (shortest == 0 || retention < shortest) {
			shortest = retention
		}
	}
	return shortest
}

// advanceRetentionClock takes an absolute reading, so a repeated or delayed change adds no time.
func (e *editor) advanceRetentionClock(reading time.Duration) *protocol.ChangeResult {
	if reading-e.RetentionClock > MaxRetentionClockStep {
		return refuseInvalid("retention clock reading %v is more than %v ahead of %v", reading, MaxRetentionClockStep, e.RetentionClock)
	}
	if reading > e.RetentionClock {
		e.RetentionClock = reading
		e.endAgePauses()
	}
	return nil
}
