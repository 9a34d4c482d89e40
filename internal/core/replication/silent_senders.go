package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// A sender that is cut off or paused cannot retry its last writes, while those of other senders replace them in the history.
// So a history keeps the writes of a sender that has logged nothing recently, and forgets those of the others first.

const (
	// maxSilentLength bounds the writes of silent senders in one history, to about 5 MiB.
	maxSilentLength = 1 << 16
	// silentLimitAgeCount, times HistoryAge, is how long a silentLimit outlasts the generations that it was taken from.
	silentLimitAgeCount = 30
)

// silentLimit is the highest recent length of both generations. All of those writes may be unanswered batches of one sender.
type silentLimit struct {
	writeCount int
	updateTime time.Duration
}

func (l *silentLimit) updateCount(writeCount int, now time.Duration, options *Options) {
	writeCount = max(min(writeCount, maxSilentLength), options.HistoryLength)
	if writeCount >= l.writeCount || now-l.updateTime >= silentLimitAgeCount*options.HistoryAge {
		*l = silentLimit{writeCount, now}
	}
}

// expireWrites forgets writes, except the last silentLimit of all senders that have no write in the newer half
// of the current generation, by count and by time. It overwrites writes.
func (r *requestHistory) expireWrites(writes []protocol.LoggedWrite) {
	activeOrigins, previousOrigin := make(map[uint64]bool, min(len(r.forgotten), len(r.current)/2)), uint64(0)
	for i := max(len(r.current)/2, min(r.earlyWriteCount, maxSilentLength)); i < len(r.current); i++ {
		if origin := r.current[i].Request.Origin; origin != previousOrigin {
			activeOrigins[origin], previousOrigin = true, origin
		}
	}
	forgotten, isActive := writes[:0], true
	for i := range writes {
		if origin := writes[i].Request.Origin; origin != previousOrigin {
			isActive, previousOrigin = activeOrigins[origin], origin
		}
		if isActive {
			forgotten = append(forgotten, writes[i])
		} else {
			r.silent = append(r.silent, writes[i])
		}
	}
	r.markForgotten(forgotten)
	r.retainLastSilent(r.silentLimit.writeCount)
}

func (r *requestHistory) retainLastSilent(maxSilentCount int) {
	if excessCount := len(r.silent) - maxSilentCount; excessCount > 0 {
		r.markForgotten(r.silent[:excessCount])
		r.silent = dropFirst(r.silent, excessCount)
	}
	if cap(r.silent) > 2*maxSilentCount {
		r.silent = slices.Clone(r.silent)
	}
}
