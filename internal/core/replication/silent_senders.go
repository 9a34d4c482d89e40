package replication

import (
	"time"

	"syncset/internal/core/protocol"
)

// A sender that is cut off or paused cannot retry its last writes, while those of other senders replace them in the history.
// So a history keeps the writes of a sender that has logged nothing recently, and forgets those of the others first.

const (
	// maxSilentLength bounds the writes of silent senders in one history, to about 1 MiB.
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
// of the current generation, by count and by time.
func (r *requestHistory) expireWrites(writes writeList) {
	activeOrigins, previousOrigin := make(map[uint64]bool, min(len(r.forgotten), r.current.writeCount/2)), uint64(0)
	for write := range r.current.decodeFrom(max(r.current.writeCount/2, min(r.earlyWriteCount, maxSilentLength))) {
		if origin := write.Request.Origin; origin != previousOrigin {
			activeOrigins[origin], previousOrigin = true, origin
		}
	}
	r.markForgotten(func(yield func(protocol.LoggedWrite) bool) {
		isActive := true
		for write := range writes.decodeFrom(0) {
			if origin := write.Request.Origin; origin != previousOrigin {
				isActive, previousOrigin = activeOrigins[origin], origin
			}
			if isActive {
				yield(write) // markForgotten never ends its loop early.
			} else {
				r.silent.appendWrite(&write)
			}
		}
	})
	r.retainLastSilent(r.silentLimit.writeCount)
}

func (r *requestHistory) retainLastSilent(maxSilentCount int) {
	if excessCount := r.silent.writeCount - maxSilentCount; excessCount > 0 {
		excess := r.silent.removeFirst(excessCount)
		r.markForgotten(excess.decodeFrom(0))
	}
}
