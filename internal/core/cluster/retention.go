package cluster

import (
	"sort"
	"time"

	"syncset/internal/core/protocol"
)

// MaxRetentionClockStep is the most that one change advances State.RetentionClock.
const MaxRetentionClockStep = 2 * time.Minute

const (
	// A partition outlives its retention by 1/driftDivisor of it, which covers a leader's clock that runs fast.
	driftDivisor = 256
	// minStamp is 146 years before the clock's start, which exceeds the longest retention.
	minStamp = -1 << 62
)

// IsPartitionDue reports whether a partition of index with this stamp may expire. index may be nil.
func (s *State) IsPartitionDue(index *protocol.Index, stamp int64) bool {
	retention := index.GetRetention()
	return s.RetentionClock-GetAgeStart(index, stamp) >= retention+retention/driftDivisor
}

// WasDueBeforeExtension reports whether a primary of minTerm or later may have logged the expiry of a partition with
// this stamp before the retention of index was raised or removed. index may be nil.
func WasDueBeforeExtension(index *protocol.Index, shardID protocol.ShardID, minTerm uint64, stamp int64) bool {
	extension := index.GetRetentionExtension()
	return extension != nil && stamp <= extension.MaxDueStampNs && minTerm <= extension.PrimaryTerms[shardID-index.FirstShardId]
}

// recordRetentionExtension precedes the change of the settings and the age pause of index, which must not be published yet.
func (e *editor) recordRetentionExtension(index *protocol.Index, settings *protocol.IndexSettings) {
	if !HasShorterRetention(index, &protocol.Index{Settings: settings}) || e.isReplayBefore(Version4) {
		return
	}
	dueCount := sort.Search(int(e.RetentionClock-minStamp), func(offset int) bool { return !e.IsPartitionDue(index, minStamp+int64(offset)) })
	extension := &protocol.RetentionExtension{MaxDueStampNs: minStamp + int64(dueCount) - 1}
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
