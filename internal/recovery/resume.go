package recovery

import (
	"context"
	"sync"
	"time"

	"syncset/internal/core/protocol"
)

// The target of a transfer stages each table under its hash, and tells the next sender what it has. That sender
// can be another primary, which continues after the last complete run. The first sender also keeps
// its tables from being merged until the transfer is over. See journal/rebuilds.md.

// holdTimeout ends a hold after a failed attempt. It allows for a reboot of the target.
const holdTimeout = 10 * time.Minute

// tableHolds has one hold for all attempts of a transfer. Each attempt with a hold of its own could prevent all merges.
type tableHolds struct {
	mutex      sync.Mutex
	byTransfer map[transferKey]*tableHold
}

type transferKey struct {
	target protocol.CopyID
	term   uint64
}

type tableHold struct {
	cancel context.CancelFunc
	// timer calls cancel, and runs only between attempts.
	timer *time.Timer
}

// holdTables holds the tables of source until an attempt succeeds, the transfer is obsolete, or holdTimeout has
// passed without an attempt.
func (s *Service) holdTables(ctx context.Context, source protocol.CopyID, request offer) (endAttempt func(error)) {
	key := transferKey{request.target, request.term}
	s.holds.mutex.Lock()
	hold := s.holds.byTransfer[key]
	s.holds.mutex.Unlock()
	if hold == nil {
		hold = s.startHold(ctx, source, key)
	}
	hold.timer.Stop()
	return func(err error) {
		if err == nil {
			hold.cancel()
		} else {
			hold.timer.Reset(holdTimeout)
		}
	}
}

func (s *Service) startHold(ctx context.Context, source protocol.CopyID, key transferKey) *tableHold {
	flushContext, cancelFlush := context.WithTimeout(ctx, s.options.PeerTimeout/2)
	defer cancelFlush()
	release := s.options.Engine.HoldTables(flushContext, source)
	holdContext, cancel := context.WithCancel(s.lifetime)
	hold := &tableHold{cancel: cancel, timer: time.AfterFunc(holdTimeout, cancel)}
	s.holds.mutex.Lock()
	defer s.holds.mutex.Unlock()
	s.holds.byTransfer[key] = hold
	s.transfers.Go(func() {
		defer cancel()
		s.options.WaitUntilObsolete(holdContext, key.target, key.term)
		release()
		s.holds.mutex.Lock()
		defer s.holds.mutex.Unlock()
		delete(s.holds.byTransfer, key)
	})
	return hold
}
