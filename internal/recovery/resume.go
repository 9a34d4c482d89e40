package recovery

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

// The target of a transfer stages each table under its hash, and tells the next sender what it has. That sender
// can be another primary, since all copies have the same files for a closed partition. The first sender also keeps
// its other tables from being merged until the transfer is over. See journal/full-nodes.md.

const (
	// VersionResumableTransfers lets a sender use resumableOfferVersion.
	VersionResumableTransfers = cluster.Version5
	// A staged table is listed as its hash and its size.
	hashSize        = 16
	stagedEntrySize = hashSize + 8
	// holdTimeout ends a hold after a failed attempt. It allows for a reboot of the target.
	holdTimeout = 10 * time.Minute
)

// encodeStagedSizes omits the tables that exceed one frame, which takes a copy of hundreds of GB.
func encodeStagedSizes(staged engine.StagedSizes) (encoded []byte) {
	for text, size := range staged {
		if hash, err := hex.DecodeString(text); err == nil && len(hash) == hashSize && len(encoded)+stagedEntrySize <= maxChunkSize {
			encoded = binary.LittleEndian.AppendUint64(append(encoded, hash...), uint64(size))
		}
	}
	return encoded
}

func decodeStagedSizes(encoded []byte) (engine.StagedSizes, error) {
	staged := engine.StagedSizes{}
	for entry := range slices.Chunk(encoded, stagedEntrySize) {
		if len(entry) < stagedEntrySize || int64(binary.LittleEndian.Uint64(entry[hashSize:])) < 0 {
			return nil, fmt.Errorf("%w: staged table %x", protocol.ErrMalformed, entry)
		}
		staged[hex.EncodeToString(entry[:hashSize])] = int64(binary.LittleEndian.Uint64(entry[hashSize:]))
	}
	return staged, nil
}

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
