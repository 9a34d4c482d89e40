package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	maxQueuedFrameCount = 256
	// activeSessionTimeout is below the time for which a node retries a temporary refusal.
	activeSessionTimeout = 2 * time.Second
)

// session is the leader's side of a node's session. Its own goroutine writes to it and reads the
// deltas from the shared history, so a slow node delays no other.
type session struct {
	ctx        context.Context
	leadership *leadership
	connection *nodeConnection
	nodeID     protocol.NodeID
	// gateway is nil in the session of a node.
	gateway   *protocol.Node
	hasOutput chan struct{}
	frames    chan *wire.LeaderFrame
	// adminSemaphore bounds the admin requests in progress.
	adminSemaphore chan struct{}
	// These are from the latest heartbeat. leadership.mutex guards them.
	health       *protocol.NodeHealth
	stateVersion uint64
	// stateTime is when the node applied stateVersion, plus the delay of the heartbeat.
	stateTime time.Duration
	// frameTime is that of the Hello or the latest heartbeat.
	frameTime time.Duration
	// isGatewayUp is what the timeline last said of the gateway. leadership.mutex guards it.
	isGatewayUp bool
}

// serveSession returns when the node is refused, or the leadership or the connection ends.
func (n *nodeConnection) serveSession(l *leadership, hello *wire.Hello) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	s := &session{
		ctx: ctx, leadership: l, connection: n, nodeID: hello.Node.GetId(),
		hasOutput:      make(chan struct{}, 1),
		frames:         make(chan *wire.LeaderFrame, maxQueuedFrameCount),
		adminSemaphore: make(chan struct{}, wire.MaxAdminRequestCount),
	}
	if l.ctx.Err() != nil {
		return
	}
	lacksSavedState := l.lacksState(hello.SavedVersion, hello.SavedCommandId)
	welcome, err := s.admitNode(hello)
	if err != nil {
		return
	}
	if lacksSavedState && welcome.Incarnation != 0 { // The committed registration proves that this leader is not merely outdated.
		welcome.HasLostChanges = true
	}
	if welcome.Incarnation != 0 && protocol.IsGateway(s.nodeID) {
		defer s.openGatewaySession(hello)()
	} else if welcome.Incarnation != 0 {
		s.openSession(welcome.Incarnation, hello.Health)
		defer s.closeSession()
	}
	frame := &wire.LeaderFrame{Welcome: welcome, UnconfirmedIncarnations: s.listUnconfirmedIncarnations()}
	if n.conn.WriteMessage(l.addTime(frame)) == nil && welcome.Incarnation != 0 {
		s.writeFrames(hello.StateVersion)
	}
}

// lacksState reports whether the leader's history is known to lack the state with this version and commandID.
func (l *leadership) lacksState(version, commandID uint64) bool {
	history := l.controller.stateMachine
	return version > history.getState().Version || wire.HaveDiverged(commandID, history.findCommandID(version))
}

// admitNode resumes or registers the node. After an error the node tries again.
func (s *session) admitNode(hello *wire.Hello) (*wire.Welcome, error) {
	l := s.leadership
	state := l.controller.stateMachine.getState()
	record, newestVersion := state.Nodes[hello.Node.GetId()], max(hello.NewestVersion, hello.StateVersion)
	switch {
	case s.connection.conn.HasGatewayCertificate() && !protocol.IsGateway(s.nodeID):
		return &wire.Welcome{Refusal: transport.ErrGatewayCertificate.Error()}, nil
	case hello.ClusterId != "" && hello.ClusterId != state.ClusterID:
		return &wire.Welcome{Refusal: fmt.Sprintf("the node belongs to cluster %s, but the controllers to cluster %s", hello.ClusterId, state.ClusterID)}, nil
	case l.lacksState(newestVersion, hello.NewestCommandId), record != nil && hello.Incarnation > record.Incarnation:
		// Unless this leader is deposed, an override or a restored backup has lost entries.
		if !l.quorum.confirmQuorum(s.ctx) {
			return nil, errOutcomeUnknown
		}
		return &wire.Welcome{Refusal: wire.DescribeLostChanges(state.Version, newestVersion), HasLostChanges: true}, nil
	case protocol.IsGateway(s.nodeID):
		return s.admitGateway(hello)
	case record != nil && !record.IsReplaced && record.RegistrationId == hello.Node.RegistrationId:
		return &wire.Welcome{Incarnation: record.Incarnation}, nil
	case hello.Incarnation != 0:
		return &wire.Welcome{}, nil
	case record != nil && (l.hasActiveSession(record.Id) || record.TransportAddress != hello.Node.TransportAddress && l.mayReconnect(record)):
		return &wire.Welcome{IsRefusalTemporary: true, Refusal: fmt.Sprintf("node %s is running at %s with the same node id, so this data directory is a copy of "+
			"its directory; start a new node with an empty one", record.Name, record.TransportAddress)}, nil
	}
	if err := state.CheckDirectory(hello.Node); err != nil {
		return &wire.Welcome{IsRefusalTemporary: true, Refusal: err.Error()}, nil
	}
	welcome, err := s.registerNode(hello.Node)
	welcome.IsNodeRemoved = state.IsNodeRemoved(s.nodeID)
	return welcome, err
}

func (s *session) registerNode(node *protocol.Node) (*wire.Welcome, error) {
	outcome, err := s.leadership.submitChange(s.ctx, &protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: node}})
	if current := outcome.result.GetCurrentIncarnation(); current != 0 {
		return &wire.Welcome{CurrentIncarnation: current}, err
	}
	return &wire.Welcome{
		Incarnation:        outcome.result.GetIncarnation(),
		Refusal:            outcome.result.GetErrorReason(),
		IsRefusalTemporary: outcome.result.GetError() == protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS,
	}, err
}

// hasActiveSession reports whether a process of the node is still sending heartbeats. A restarted node is
// refused only until its previous process has been silent for activeSessionTimeout.
func (l *leadership) hasActiveSession(id protocol.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.sessions[id]
	return s != nil && l.state.IsNodeAlive(id) && time.Since(l.startTime)-s.frameTime < activeSessionTimeout
}

// mayReconnect reports whether the process of record may still be searching for this leader after the election.
func (l *leadership) mayReconnect(record *protocol.Node) bool {
	return record.IsAlive && time.Since(l.startTime) < activeSessionTimeout
}

// openSession makes s the node's current session, unless a later incarnation has registered meanwhile.
func (s *session) openSession(incarnation uint64, health *protocol.NodeHealth) {
	l := s.leadership
	s.connection.setSession(s)
	l.updateMachine(func(now time.Duration) {
		if l.state.Nodes[s.nodeID].GetIncarnation() != incarnation {
			s.connection.closeConnection()
			return
		}
		if previous := l.sessions[s.nodeID]; previous != nil {
			previous.connection.closeConnection()
		}
		l.sessions[s.nodeID], s.frameTime = s, now
		l.confirmNode(s.nodeID)
		l.reconnects.recordSession(now, s.nodeID, incarnation)
		l.machine.HandleSessionOpened(now, s.nodeID, incarnation)
		l.machine.HandleHeartbeat(now, s.nodeID, health)
	})
}

func (s *session) closeSession() {
	l := s.leadership
	s.connection.setSession(nil)
	l.updateMachine(func(now time.Duration) {
		if l.sessions[s.nodeID] == s {
			delete(l.sessions, s.nodeID)
			l.machine.HandleSessionClosed(now, s.nodeID)
		}
	})
}

func (s *session) handleFrame(frame *wire.NodeFrame) {
	if frame.AdminRequest != nil {
		s.startAdminRequest(frame.AdminRequest)
		return
	}
	l := s.leadership
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch now := time.Since(l.startTime); {
	case s.gateway != nil:
		s.handleGatewayFrame(frame)
	case l.sessions[s.nodeID] != s:
	case frame.Message != nil:
		l.machine.HandleNodeMessage(now, s.nodeID, frame.Message)
		channels.SendSignal(l.hasInput)
	default:
		if s.health = frame.Health; frame.StateVersion != s.stateVersion {
			s.stateVersion, s.stateTime = frame.StateVersion, now-time.Duration(frame.StateAgeMs)*time.Millisecond
		}
		s.frameTime = now
		l.machine.HandleHeartbeat(now, s.nodeID, frame.Health)
		l.machine.HandleStateVersion(s.nodeID, frame.StateVersion)
	}
}

// startAdminRequest drops the request if too many are in progress. The node repeats it.
func (s *session) startAdminRequest(request *protocol.AdminRequest) {
	select {
	case s.adminSemaphore <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-s.adminSemaphore }()
		response, err := s.executeAdmin(request)
		if err != nil {
			return
		}
		select {
		case s.frames <- &wire.LeaderFrame{AdminReply: &wire.AdminReply{RequestId: request.RequestId, Response: response}}:
		case <-s.ctx.Done():
		}
	}()
}

// sendMessage drops message if the queue is full. The failover.Leader repeats what is lost.
func (s *session) sendMessage(message *protocol.ControllerMessage) {
	channels.SendOrDrop(s.frames, &wire.LeaderFrame{Message: message})
}

// writeFrames sends the deltas after version. Each queued frame follows every delta that was
// applied before it was queued.
func (s *session) writeFrames(version uint64) {
	heartbeatTimer := time.NewTimer(0)
	defer heartbeatTimer.Stop()
	var sentAddresses *[]byte
	var sentUnconfirmedCount int
	var floors floorSender
	for {
		var last *wire.LeaderFrame
		select {
		case <-s.ctx.Done():
			return
		case <-s.hasOutput:
		case last = <-s.frames:
		case <-heartbeatTimer.C:
			last = &wire.LeaderFrame{}
		}
		if s.leadership.member.store.isAppendStalled() {
			// Raft cannot step down while its goroutine waits for the disk. Silence makes the node find the successor.
			heartbeatTimer.Reset(wire.LeaderHeartbeatInterval)
			continue
		}
		unconfirmed := s.listUnconfirmedIncarnations()
		if last == nil && len(unconfirmed) != sentUnconfirmedCount { // Continuous deltas postpone the heartbeat.
			last = &wire.LeaderFrame{}
		}
		var chunks [][]byte
		for _, delta := range s.listDeltas(version) {
			chunks, version = append(chunks, delta.frames...), delta.version
		}
		// A node saves the floor and the voters together with a state, so both precede the deltas.
		if s.gateway == nil {
			chunks = append(floors.buildFrames(s.leadership), chunks...)
		}
		if addresses := s.leadership.controllerAddresses.Load(); addresses != sentAddresses {
			chunks, sentAddresses = slices.Insert(chunks, 0, *addresses), addresses
		}
		frames, err := s.paceChunks(chunks)
		if err != nil {
			return
		}
		if last != nil {
			last.UnconfirmedIncarnations, sentUnconfirmedCount = unconfirmed, len(unconfirmed)
			encoded, err := proto.Marshal(s.leadership.addTime(last))
			if err != nil {
				return
			}
			frames = append(frames, encoded)
		}
		if len(frames) == 0 {
			continue
		}
		if s.connection.conn.WriteFrames(frames) != nil {
			return
		}
		heartbeatTimer.Reset(wire.LeaderHeartbeatInterval)
	}
}

// paceChunks writes chunks in batches of about deltaChunkSize, except for the last batch, which it
// returns once that may be written. Sessions alternate, so all nodes get a large delta at nearly the same
// time, and no primary times out a replica that lacks it.
func (s *session) paceChunks(chunks [][]byte) (lastBatch [][]byte, err error) {
	for len(chunks) > 0 {
		count, size := 0, 0
		for ; count < len(chunks) && size < deltaChunkSize; count++ {
			size += len(chunks[count])
		}
		if err := s.leadership.distributor.byteLimiter.WaitN(s.ctx, size); err != nil || count == len(chunks) {
			return chunks, err
		}
		if err := s.connection.conn.WriteFrames(chunks[:count]); err != nil {
			return nil, err
		}
		chunks = chunks[count:]
	}
	return nil, nil
}
