// Package stateexchange lets a node without a control-plane session fetch a newer cluster state from
// another node. A change that reached only some nodes before the controller majority failed would
// otherwise stop a healthy shard, and a process that reaches no controller would keep outdated users and settings.
// Nodes hold only committed states, so any of them is a safe source.
// A gateway is not trusted as one: a node that hears of a newer state from a gateway asks other nodes for it.
package stateexchange

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// requestInterval separates requests, so that many peers with a newer state send only one copy of it.
	requestInterval = 150 * time.Millisecond
	// initialTransferTimeout is how long a source may take before another is asked too. It doubles with each further source.
	initialTransferTimeout = 5 * time.Second
	// maxQueryCount bounds the messages that the stalled calls of a rack loss cause.
	maxQueryCount = 8
	// pollDelay follows the end of a session. It covers an election, after which deltas cost less than whole states.
	pollDelay    = time.Second
	pollInterval = 250 * time.Millisecond
)

// Kind is a Message's step in the exchange.
type Kind uint8

// The values are sent on the wire.
const (
	// KindQuery asks for the receiver's version, and KindAnswer gives it if it is higher.
	KindQuery Kind = iota
	KindAnswer
	// KindRequest asks for the receiver's state, and KindState carries it.
	KindRequest
	KindState
)

// Message may be lost, repeated and reordered.
type Message struct {
	Kind Kind
	// Version is that of the sender's state.
	Version uint64
	// State is set for KindState.
	State *cluster.State
}

// Effects gives an Exchange access to its node.
type Effects interface {
	// GetState returns the node's state, which is nil before its registration.
	GetState() *cluster.State
	// HasSession reports whether a control-plane leader is sending the node its states, or is about to.
	HasSession() bool
	// IsConnected reports whether a message to the node needs no new connection.
	IsConnected(id protocol.NodeID) bool
	SendStateMessage(to protocol.NodeID, message Message)
	InstallPeerState(state *cluster.State)
	// ListStateSources returns the nodes that share a shard with this one, and all nodes, each in a fixed order.
	ListStateSources() (peers, allNodes []protocol.NodeID)
}

// Exchange is one node's side of the protocol. It is not safe for concurrent use.
type Exchange struct {
	nodeID                                        protocol.NodeID
	effects                                       Effects
	nextRequestTime, nextSearchTime, nextPollTime time.Duration
	queryCount, searchCount, pollCount            uint64
	transfer                                      transfer
}

// transfer tracks the requests since the node's state reached baseVersion. Without it, concurrent copies of a
// large state would fill a slow link.
type transfer struct {
	baseVersion uint64
	// receivedVersion is that of the newest state that has arrived. A removed node never installs it.
	receivedVersion uint64
	// source is the only node that is asked before deadline. Its next answer queues behind the state that it is sending.
	source            protocol.NodeID
	deadline, timeout time.Duration
}

// NewExchange returns the Exchange of the node with this id.
func NewExchange(nodeID protocol.NodeID, effects Effects) *Exchange {
	return &Exchange{nodeID: nodeID, effects: effects}
}

// CompareStates starts an exchange with up to maxQueryCount of peers. Repeated calls cover them all. A
// node with a session does so too, because a peer may have none.
func (e *Exchange) CompareStates(peers []protocol.NodeID) {
	e.sendQueries(peers, e.queryCount+1)
	e.queryCount += uint64(min(len(peers), maxQueryCount))
}

// Tick polls other nodes for a newer state while there is no session. It prefers connected nodes, so that the
// loss of the controllers does not make every process dial every node.
func (e *Exchange) Tick(now time.Duration) {
	if e.effects.GetState() == nil || e.effects.HasSession() {
		e.nextPollTime = now + pollDelay
	}
	if now < e.nextPollTime {
		return
	}
	e.nextPollTime = now + pollInterval
	_, allNodes := e.effects.ListStateSources()
	sources := slices.DeleteFunc(slices.Clone(allNodes), func(id protocol.NodeID) bool { return id == e.nodeID || !e.effects.IsConnected(id) })
	if len(sources) < maxQueryCount {
		sources = allNodes
	}
	e.pollCount++
	e.sendQueries(sources, e.pollCount*maxQueryCount)
}

func (e *Exchange) sendQueries(peers []protocol.NodeID, offset uint64) {
	for index := range uint64(min(len(peers), maxQueryCount)) {
		if peer := peers[(e.nodeID+offset+index)%uint64(len(peers))]; peer != e.nodeID {
			e.effects.SendStateMessage(peer, Message{Kind: KindQuery, Version: e.effects.GetState().Version})
		}
	}
}

// HandleMessage processes a message from another node.
func (e *Exchange) HandleMessage(now time.Duration, from protocol.NodeID, message Message) {
	state := e.effects.GetState()
	if state != nil && state.Version != e.transfer.baseVersion {
		e.transfer = transfer{baseVersion: state.Version}
	}
	switch {
	case state == nil || message.Version == state.Version:
	case message.Version < state.Version:
		e.answerOutdatedPeer(from, message.Kind, state)
	case protocol.IsGateway(from):
		e.searchForState(now)
	case message.Kind == KindState:
		e.transfer = transfer{baseVersion: state.Version, receivedVersion: max(e.transfer.receivedVersion, message.Version)}
		// Only a session may tell the node that its registration has ended.
		record := message.State.Nodes[e.nodeID]
		if protocol.IsGateway(e.nodeID) || record.GetIncarnation() == state.Nodes[e.nodeID].Incarnation && !record.IsReplaced {
			e.effects.InstallPeerState(message.State)
		}
	case now >= e.nextRequestTime && message.Version > e.transfer.receivedVersion && !e.effects.HasSession():
		e.requestState(now, from)
	}
}

func (e *Exchange) requestState(now time.Duration, source protocol.NodeID) {
	t := &e.transfer
	if source != t.source {
		if t.source == 0 || !e.effects.IsConnected(t.source) {
			t.timeout = 0 // No transfer is running.
		} else if now < t.deadline {
			return
		}
		t.timeout = max(initialTransferTimeout, 2*t.timeout)
		t.source, t.deadline = source, now+t.timeout
	}
	e.nextRequestTime = now + requestInterval
	e.effects.SendStateMessage(source, Message{Kind: KindRequest, Version: t.baseVersion})
}

func (e *Exchange) searchForState(now time.Duration) {
	if now >= e.nextSearchTime && !e.effects.HasSession() {
		e.nextSearchTime = now + requestInterval
		peers, allNodes := e.effects.ListStateSources()
		e.searchCount++
		e.sendQueries(peers, e.searchCount*maxQueryCount)
		e.sendQueries(allNodes, e.searchCount*maxQueryCount)
	}
}

func (e *Exchange) answerOutdatedPeer(peer protocol.NodeID, kind Kind, state *cluster.State) {
	switch kind {
	case KindQuery:
		e.effects.SendStateMessage(peer, Message{Kind: KindAnswer, Version: state.Version})
	case KindRequest:
		e.effects.SendStateMessage(peer, Message{Kind: KindState, Version: state.Version, State: state})
	case KindAnswer, KindState:
	}
}
