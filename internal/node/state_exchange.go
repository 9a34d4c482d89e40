package node

import (
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
)

const maxQueuedExchangeInputs = 1024

// stateExchanger drives a stateexchange.Exchange on its own goroutine, because encoding a whole state
// would delay the event loop. A frameState's payload is the message's kind, then any snapshot.
type stateExchanger struct {
	node     *Node
	exchange *stateexchange.Exchange
	inputs   chan func(now time.Duration)
	// snapshot is the encoding of the state at snapshotVersion, which many peers can request.
	snapshot        []byte
	snapshotVersion uint64
}

func newStateExchanger(n *Node) *stateExchanger {
	e := &stateExchanger{node: n, inputs: make(chan func(time.Duration), maxQueuedExchangeInputs)}
	e.exchange = stateexchange.NewExchange(n.GetNodeID(), e)
	return e
}

func (e *stateExchanger) processInputs() {
	for startTime := time.Now(); ; {
		select {
		case input := <-e.inputs:
			input(time.Since(startTime))
		case <-e.node.ctx.Done():
			return
		}
	}
}

// postInput drops input if the queue is full. A stalled call starts the exchange again.
func (e *stateExchanger) postInput(input func(now time.Duration)) {
	select {
	case e.inputs <- input:
	default:
	}
}

func (e *stateExchanger) compareStates(peers []protocol.NodeID) {
	e.postInput(func(time.Duration) { e.exchange.CompareStates(peers) })
}

func (e *stateExchanger) receiveFrame(from protocol.NodeID, version uint64, payload []byte) {
	e.postInput(func(now time.Duration) {
		if state := e.GetState(); len(payload) > 1 && state != nil && version <= state.Version {
			return // The snapshot is obsolete, and decoding it takes tens of milliseconds.
		}
		message, err := decodeStateMessage(version, payload)
		if err != nil {
			e.node.options.Logger.Error("dropped a state frame", "from", from, "error", err)
			return
		}
		e.exchange.HandleMessage(now, from, message)
	})
}

func decodeStateMessage(version uint64, payload []byte) (message stateexchange.Message, err error) {
	if len(payload) == 0 || stateexchange.Kind(payload[0]) > stateexchange.KindState {
		return message, protocol.ErrMalformed
	}
	message = stateexchange.Message{Kind: stateexchange.Kind(payload[0]), Version: version}
	if message.Kind != stateexchange.KindState {
		return message, nil
	}
	snapshot, err := wire.DecodeDelta(nil, payload[1:])
	if err != nil {
		return message, err
	}
	message.State, _, err = cluster.ApplyDelta(nil, snapshot)
	return message, err
}

func (e *stateExchanger) GetState() *cluster.State {
	return e.node.GetState()
}

func (e *stateExchanger) HasSession() bool {
	return e.node.control.ExpectsStates()
}

func (e *stateExchanger) SendStateMessage(to protocol.NodeID, message stateexchange.Message) {
	frame := buildFrame(frameState, message.Version, []byte{byte(message.Kind)})
	if message.State != nil {
		if e.snapshotVersion != message.Version {
			e.snapshot, e.snapshotVersion = wire.EncodeDelta(nil, message.State.BuildSnapshot()), message.Version
		}
		frame = append(frame, e.snapshot...)
	}
	e.node.mesh.Send(to, frame)
}

func (e *stateExchanger) InstallPeerState(state *cluster.State) {
	e.node.control.InstallPeerState(state)
}
