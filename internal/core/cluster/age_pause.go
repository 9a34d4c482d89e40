package cluster

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// All indices share the retention clock, so it runs while one of them has no retention or is being restored. That time
// must not age the index's documents. Index.age_pause records it, and GetAgeStart leaves it out. A pause ends with a tick,
// because the committed clock can be a minute behind the leader's reading.

// maxAgePauseCount bounds the pauses of one index.
const maxAgePauseCount = 8

// GetAgeStart returns the reading of the retention clock from which a partition of index with this stamp ages. It is
// math.MaxInt64 while the index's documents do not age.
func GetAgeStart(index *protocol.Index, stamp int64) time.Duration {
	pause := index.GetAgePause()
	if index.GetRetention() == 0 || pause != nil && !pause.HasEnded {
		return math.MaxInt64
	}
	return shiftStamp(pause, stamp)
}

// shiftStamp leaves out an ended pause and those before it.
func shiftStamp(pause *protocol.AgePause, stamp int64) time.Duration {
	if previous := pause.GetPrevious(); previous != nil {
		stamp = int64(shiftStamp(previous, stamp))
	}
	switch {
	case pause == nil || stamp >= pause.EndNs:
		return time.Duration(stamp)
	case pause.ResetsAges:
		return time.Duration(pause.EndNs)
	default:
		return time.Duration(min(stamp+pause.EndNs-pause.StartNs, pause.EndNs))
	}
}

// ExcludeAgePause returns the summary of a copy of index, with stamps that need no Index.age_pause. A snapshot stores it.
func (s *State) ExcludeAgePause(index *protocol.Index, summary partition.Summary) partition.Summary {
	summary, endTime, keepsAges := summary.Clone(), s.RetentionClock, index != nil && isAwaitingRetention(index)
	// An open pause counts as ending now. That of a restore can start after the committed clock.
	if pause := index.GetAgePause(); pause != nil && !pause.HasEnded {
		index, endTime = proto.CloneOf(index), max(endTime, time.Duration(pause.StartNs))
		index.AgePause.HasEnded, index.AgePause.EndNs = true, int64(endTime)
	}
	summary.ConvertStamps(func(stamp int64) int64 {
		ageStart := GetAgeStart(index, stamp)
		if keepsAges {
			ageStart = shiftStamp(index.AgePause, stamp)
		}
		age := endTime - min(ageStart, endTime)
		return int64(s.RetentionClock - age)
	})
	return summary
}

// pauseAgesDuringRestore applies to a new index, which must not be published yet.
func (e *editor) pauseAgesDuringRestore(index *protocol.Index) {
	if index.Restore != nil && !e.isReplayBefore(Version3) {
		if !e.isReplayBefore(Version4) {
			// The next leader starts from the committed clock. A stamp of its term must not precede the pause.
			index.Restore.RetentionClockNs = min(index.Restore.RetentionClockNs, int64(e.RetentionClock))
		}
		index.AgePause = &protocol.AgePause{StartNs: index.Restore.RetentionClockNs, FollowsRemoval: index.Restore.KeepsAges}
	}
}

// KeepsAgesOf returns IndexRestore.keeps_ages for the restore of source, which may be nil.
func KeepsAgesOf(source *protocol.Index) bool {
	return source != nil && isAwaitingRetention(source)
}

// pauseAgesWithoutRetention precedes the change of the settings of index, which must not be published yet. During another
// pause it does nothing, and the next retention then resets the ages.
func (e *editor) pauseAgesWithoutRetention(index *protocol.Index, settings *protocol.IndexSettings) {
	previous := index.AgePause
	if index.GetRetention() == 0 || settings.RetentionNs > 0 || previous != nil && !previous.HasEnded || e.isReplayBefore(Version4) {
		return
	}
	index.AgePause = &protocol.AgePause{StartNs: int64(e.RetentionClock), FollowsRemoval: true, Previous: previous}
	oldest := index.AgePause
	for range maxAgePauseCount - 1 {
		oldest = oldest.GetPrevious()
	}
	if oldest.GetPrevious() != nil {
		oldest.ResetsAges, oldest.Previous = true, nil // This can only delay an expiry.
	}
}

// isAwaitingRetention reports whether the index has an open pause that began with the removal of its retention.
func isAwaitingRetention(index *protocol.Index) bool {
	return index.GetRetention() == 0 && index.AgePause.GetFollowsRemoval() && !index.AgePause.HasEnded
}

// resetAgesForNewRetention precedes the change of the settings of index, which must not be published yet.
func (e *editor) resetAgesForNewRetention(index *protocol.Index, settings *protocol.IndexSettings) {
	if index.GetRetention() == 0 && settings.RetentionNs > 0 && !isAwaitingRetention(index) && !e.isReplayBefore(Version3) {
		index.AgePause = &protocol.AgePause{ResetsAges: true}
	}
}

// endAgePauses follows each advance of the retention clock.
func (e *editor) endAgePauses() {
	for _, index := range e.Indices {
		if pause := index.AgePause; pause != nil && !pause.HasEnded && index.Restore == nil && !isAwaitingRetention(index) {
			index = proto.CloneOf(index)
			index.AgePause.HasEnded, index.AgePause.EndNs = true, int64(e.RetentionClock)
			e.indices.putRecord(index.Name, index)
		}
	}
}
