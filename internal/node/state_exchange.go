package node

import (
	"sync"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
)

// snapshotCache holds the encoding of the state at version, which many peers can request.
type snapshotCache struct {
	sync.Mutex
	version    uint64
	encoded    []byte
	redactions *wire.RedactionCache[[]byte]
}

func (l *eventLoop) HasSession() bool {
	return l.control.ExpectsStates()
}

func (l *eventLoop) InstallPeerState(state *cluster.State) {
	go l.control.InstallPeerState(state)
}

func (l *eventLoop) SendState(to protocol.NodeID, prefix []byte, state *cluster.State) {
	l.tasks.Go(func() {
		cache := &l.snapshots
		cache.Lock()
		defer cache.Unlock()
		if cache.version != state.Version {
			cache.encoded, cache.version = wire.EncodeState(state), state.Version
			cache.redactions = &wire.RedactionCache[[]byte]{}
		}
		encoded := cache.encoded
		if grants := getEnforcedGrants(l.mesh, to, state); grants != nil && !grants.IsAdministrator() {
			encoded = cache.redactions.GetValue(grants, func() []byte { return wire.RedactDelta(cache.encoded, grants) })
		}
		l.mesh.Send(to, append(prefix, encoded...))
	})
}

// receiveSnapshot decodes the state in a FrameState unless it is obsolete, since that takes tens of
// milliseconds. It runs on the transport's goroutines.
func (l *eventLoop) receiveSnapshot(frame dataplane.Frame) {
	if state := l.states.GetState(); state == nil || frame.Argument <= state.Version {
		return
	}
	state, err := wire.DecodeState(frame.Payload[1:])
	if err != nil {
		l.ReportMalformedFrame(frame.From, err)
		return
	}
	l.states.recordFetchedState(state)
	frame.State = state
	l.inbox.postFrame(frame)
}
