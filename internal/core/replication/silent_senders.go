package replication

import (
	"slices"

	"syncset/internal/core/protocol"
)

// A sender that is cut off or paused cannot retry its last writes, while those of other senders replace them in the history.
// So a history keeps the writes of a sender that has logged nothing recently, and forgets those of the others first.

// expireWrites forgets writes, except the last maxSilentCount of all senders that have no write in the newer half
// of the current generation. It overwrites writes.
func (r *requestHistory) expireWrites(writes []protocol.LoggedWrite, maxSilentCount int) {
	activeOrigins, previousOrigin := make(map[uint64]bool, min(len(r.forgotten), len(r.current)/2)), uint64(0)
	for i := len(r.current) / 2; i < len(r.current); i++ {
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
	if excessCount := len(r.silent) - maxSilentCount; excessCount > 0 {
		r.markForgotten(r.silent[:excessCount])
		r.silent = dropFirst(r.silent, excessCount)
	}
	if cap(r.silent) > 2*maxSilentCount {
		r.silent = slices.Clone(r.silent)
	}
}
