package storage

import (
	"slices"

	"syncset/internal/core/protocol"
)

// HoldRuns keeps the copy's current runs out of merges until release, so that a later snapshot has the same
// tables. Later runs are merged as usual. Expiry and force merges ignore the hold.
func (s *Store) HoldRuns(copyID protocol.CopyID) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.copies[copyID]
	if c == nil {
		return func() {}
	}
	runs := c.current.runs
	for _, r := range runs {
		r.holdCount++
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, r := range runs {
			r.holdCount--
		}
		c.isMerged = false
		s.signalChange()
	}
}

// isHeld requires the store's mutex.
func (m *merge) isHeld() bool {
	return !m.isExpiry() && !m.isForced() && slices.ContainsFunc(m.inputs, func(r *run) bool { return r.holdCount > 0 })
}
