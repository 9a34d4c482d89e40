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

// VersionAgePause is the cluster version that has Index.age_pause.
const VersionAgePause = Version3

// GetAgeStart returns the reading of the retention clock from which a partition of index with this stamp ages. It is
// math.MaxInt64 while the index's documents do not age.
func GetAgeStart(index *protocol.Index, stamp int64) time.Duration {
	switch pause := index.GetAgePause(); {
	case index.GetRetention() == 0 || pause != nil && !pause.HasEnded:
		return math.MaxInt64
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
	summary = summary.Clone()
	for i := range summary.Closed {
		if closed := &summary.Closed[i]; closed.IsStamped {
			closed.Stamp = int64(min(GetAgeStart(index, closed.Stamp), s.RetentionClock))
		}
	}
	return summary
}

// pauseAgesDuringRestore applies to a new index, which must not be published yet.
func (e *editor) pauseAgesDuringRestore(index *protocol.Index) {
	if index.Restore != nil && e.HasVersion(VersionAgePause) {
		index.AgePause = &protocol.AgePause{StartNs: index.Restore.RetentionClockNs}
	}
}

// resetAgesForNewRetention precedes the change of the settings of index, which must not be published yet.
func (e *editor) resetAgesForNewRetention(index *protocol.Index, settings *protocol.IndexSettings) {
	if index.GetRetention() == 0 && settings.RetentionNs > 0 && e.HasVersion(VersionAgePause) {
		index.AgePause = &protocol.AgePause{ResetsAges: true}
	}
}

// endAgePauses follows each advance of the retention clock.
func (e *editor) endAgePauses() {
	for _, index := range e.Indices {
		if pause := index.AgePause; pause != nil && !pause.HasEnded && index.Restore == nil {
			index = proto.CloneOf(index)
			index.AgePause.HasEnded, index.AgePause.EndNs = true, int64(e.RetentionClock)
			e.indices.putRecord(index.Name, index)
		}
	}
}
