// Package client keeps a node's session with the control-plane leader.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	// silenceTimeout is how long the leader may be silent before the client searches for another.
	// The session stays open meanwhile, since the leader takes a closed one for a crash.
	silenceTimeout = wire.LeaderHeartbeatInterval * 5 / 2
	// stalledTimeout is how long a session may be silent before another one to the same leader
	// replaces it. TCP can take many seconds to resume after a partition.
	stalledTimeout = 3 * silenceTimeout
	// A session that was silent for backoffTimeout is replaced even if the leader's frames arrive again. TCP backs off
	// separately in each direction, so the node's heartbeats could wait for as long again.
	backoffTimeout = 3 * time.Second
	// refusalTimeout is how long one leader's temporary refusal is retried, counted from the last gap of backoffTimeout.
	refusalTimeout = 5 * time.Second
	retryInterval  = 100 * time.Millisecond
	// maxQueuedEventCount lets a connection's reader reach a probe while OnState runs.
	maxQueuedEventCount = 64
)

// Options configures a Client. OnState, OnMessage and OnFailure run on one goroutine.
type Options struct {
	Endpoint *transport.Endpoint
	// Addresses lists controllers. The client learns the others from the leader.
	Addresses []string
	// Node has the id, name, rack and addresses to register.
	Node *protocol.Node
	// ClusterID is "" on a first start.
	ClusterID string
	Logger    *slog.Logger
	// GetHealth is called for each heartbeat, on any goroutine. It must not block, and the client keeps its result.
	GetHealth func() *protocol.NodeHealth
	// OnState is called in version order. The first state of each incarnation is full, and at least
	// as new as its registration. changed includes deleted shards.
	OnState func(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool)
	// OnMessage follows the states that the leader had applied when it sent the message.
	OnMessage func(*protocol.ControllerMessage)
	// StopServing, which is nil for a node without data, makes the node serve nothing until OnState has a new
	// incarnation. It returns the newest state that the node knows, if any, and its copies' final positions.
	StopServing func() (*cluster.State, []*protocol.CopyReport)
	// GetStamp, which is nil for a node without data, returns the stamp for a registration. It must not block.
	GetStamp func() *protocol.DiskStamp
	// PeerStamps, unless nil, receives each ControllerMessage.peer_stamps, and supplies those of a recovery report.
	PeerStamps *atomic.Pointer[protocol.NodeStamps]
	// SavedState is the state on the node's disk at its start, or nil.
	SavedState *cluster.State
	// SavedVoterReport is the last argument of an earlier process's OnVoterReport, or nil.
	SavedVoterReport *wire.RecoveryReport
	// OnVoterReport, which may be nil, gets each change of the voters and the floor. A floor precedes the states that it covers.
	OnVoterReport func(*wire.RecoveryReport)
	// OnLostChanges, which may be nil, reports that the leader's history lacks the last state of OnState, or else SavedState.
	// OnFailure follows in the first case, and after an error.
	OnLostChanges func() error
	// OnFailure reports that the node can never join. The client has stopped.
	OnFailure func(error)
	// UnconfirmedNodes, which may be nil, is filled before the first OnState, and then only shrinks.
	UnconfirmedNodes *UnconfirmedNodes
	// ReadWallClock defaults to time.Now.
	ReadWallClock func() time.Time
}

// RemovalError is the failure of a node that an operator has removed. Its data directory can never join again.
type RemovalError struct{ error }

// Client is safe for concurrent use.
type Client struct {
	ctx        context.Context
	cancel     context.CancelFunc
	options    Options
	management *wire.Caller
	stopped    chan struct{}
	events     chan event
	peerStates chan *cluster.State
	// active is the session that the leader has welcomed, or nil.
	active     atomic.Pointer[session]
	isSilent   atomic.Bool
	addresses  atomic.Pointer[[]string]
	applied    atomic.Pointer[appliedState]
	leaderTime atomic.Pointer[leaderTime]
	// voterReport has the last leader's voters and the highest floor. It is nil before the first leader.
	voterReport atomic.Pointer[wire.RecoveryReport]
	// searchStartTime is nil unless the client searches for a leader.
	searchStartTime atomic.Pointer[time.Time]

	// eventLog replaces the timeline of the leader while there is none.
	eventMutex sync.Mutex
	eventLog   failover.EventLog

	evidence evidence

	adminMutex    sync.Mutex
	adminRequests map[uint64]*pendingRequest

	changeSemaphore *semaphore.Weighted

	// The remaining fields belong to the goroutine of runSessions.
	dialers map[string]*dialer // by address
	current *session
	// previous is closed only when the leader has replaced it with current.
	previous *session
	// searchTimer expires when the leader has been silent, or a retry is due.
	searchTimer    *time.Timer
	hasWarned      bool
	lastFrameTime  time.Time
	registrationID uint64
	incarnation    uint64
	// previousIncarnation is the last one that this process has given up, or zero.
	previousIncarnation uint64
	// expectedIncarnation is the node's latest one according to a leader's refusal, or zero.
	expectedIncarnation uint64
	// sessionState is the base of the session's next delta. newestState is the last that OnState got, and is
	// ahead of it after InstallPeerState. Both are nil before the first state.
	sessionState, newestState *cluster.State
	needsFullState            bool
	// The leader of refusalTerm has refused every attempt from refusedSince to lastRefusalTime.
	refusedSince, lastRefusalTime time.Time
	refusalTerm                   uint64
}

// Start registers the node once, and again if it sees a higher incarnation for it.
func Start(options Options) *Client {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.ReadWallClock == nil {
		options.ReadWallClock = time.Now
	}
	if options.OnLostChanges == nil {
		options.OnLostChanges = func() error { return nil }
	}
	c := &Client{
		options:       options,
		management:    wire.NewCaller(options.Endpoint, transport.ServiceControllerPeer),
		stopped:       make(chan struct{}),
		events:        make(chan event, maxQueuedEventCount),
		evidence:      evidence{startTime: time.Now(), needsLeader: make(chan struct{}, 1)},
		peerStates:    make(chan *cluster.State),
		dialers:       map[string]*dialer{},
		searchTimer:   time.NewTimer(0),
		adminRequests: map[uint64]*pendingRequest{},

		changeSemaphore: semaphore.NewWeighted(maxPendingChangeCount),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.voterReport.Store(options.SavedVoterReport)
	c.setAddresses(nil)
	c.resetRegistration()
	go func() {
		err := c.runSessions()
		c.cancel()
		c.active.Store(nil)
		close(c.stopped)
		if err != nil {
			options.OnFailure(err)
		}
	}()
	return c
}

// Send never blocks. The message is lost if there is no session or its queue is full. The caller
// must not change it afterwards.
func (c *Client) Send(message *protocol.NodeMessage) {
	if len(message.Suspicions) > 0 {
		c.evidence.recordSuspicions(time.Now(), message.Suspicions)
	}
	c.active.Load().sendFrame(&wire.NodeFrame{Message: message})
}

// GetLeaderName returns "" unless a leader is connected and has been heard recently.
func (c *Client) GetLeaderName() string {
	if s := c.active.Load(); s != nil && !c.isSilent.Load() {
		return s.greeting.Name
	}
	return ""
}

// Close ends the session and waits for a running OnState or OnMessage.
func (c *Client) Close() {
	c.cancel()
	<-c.stopped
}

// setAddresses keeps connections to the configured and the learned addresses, and that of the session.
func (c *Client) setAddresses(learned []string) {
	addresses := slices.Concat(c.options.Addresses, learned)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	c.addresses.Store(&addresses)
	c.startDialers(addresses)
	for address, d := range c.dialers {
		if !slices.Contains(addresses, address) && d != c.current.connection.dialer {
			d.cancel()
			delete(c.dialers, address)
		}
	}
}

func (c *Client) resetRegistration() {
	c.previousIncarnation = cmp.Or(c.incarnation, c.previousIncarnation)
	c.registrationID, c.incarnation, c.expectedIncarnation, c.needsFullState = rand.Uint64()|1, 0, 0, true
}

func (c *Client) buildRegistration() *protocol.Node {
	node := proto.CloneOf(c.options.Node)
	node.RegistrationId, node.MaxClusterVersion = c.registrationID, cluster.LatestVersion
	node.SavedIncarnation = c.previousIncarnation
	if saved := c.options.SavedState; saved != nil && node.SavedIncarnation == 0 {
		node.SavedIncarnation = saved.Nodes[node.Id].GetIncarnation()
	}
	if c.options.GetStamp != nil {
		node.Stamp, node.ExpectedIncarnation = c.options.GetStamp(), cmp.Or(c.expectedIncarnation, node.SavedIncarnation)
	}
	return node
}

func (c *Client) runSessions() error {
	processTicker := time.NewTicker(wire.ProcessFrameInterval)
	defer processTicker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-c.searchTimer.C:
			c.isSilent.Store(true)
			c.searchForLeader()
		case <-c.evidence.needsLeader:
			c.announceNeedForLeader()
		case <-processTicker.C:
			c.repeatProcessFrames()
		case state := <-c.peerStates:
			c.handlePeerState(state)
		case received := <-c.events:
			if err := c.handleEvent(received); err != nil {
				return err
			}
		}
	}
}

func (c *Client) handleEvent(received event) error {
	switch from := received.connection; {
	case from == nil:
		return c.handleDialError(received.dialer, received.err)
	case received.frame == nil:
		if from.dialer.connection, from.dialer.lastError = from, nil; c.isSearching() {
			from.sendLeaderQuery(c.options.Node.Name, c.voterReport.Load())
		}
	case received.err == nil && received.frame.Greeting != nil:
		c.handleGreeting(from, received.frame.Greeting)
	case c.current != nil && from == c.current.connection:
		return c.handleSessionEvent(received)
	case received.err != nil:
		from.dropConnection(received.err)
	case received.frame.IsSessionEnd:
		c.handleReplacedSessionEnd(from)
	}
	return nil
}

// switchSession ends the search, and opens a session with the sender of greeting.
func (c *Client) switchSession(connection *connection, greeting *wire.LeaderGreeting) {
	hello := &wire.Hello{Node: c.buildRegistration(), ClusterId: c.options.ClusterID, Incarnation: c.incarnation}
	if c.sessionState = c.newestState; c.newestState != nil {
		hello.NewestVersion, hello.NewestCommandId = c.newestState.Version, c.newestState.CommandID
	} else if saved := c.options.SavedState; saved != nil {
		hello.SavedVersion, hello.SavedCommandId = saved.Version, saved.CommandID
	}
	if !c.needsFullState {
		hello.StateVersion = hello.NewestVersion
	}
	c.closePreviousSession()
	if c.current != nil && c.current.greeting.Term == greeting.Term {
		c.current.connection.detachConnection(errSilent)
	}
	c.previous, c.current = c.current, c.startSession(connection, greeting, hello)
	c.postponeSearch(silenceTimeout)
}

// postponeSearch records contact with a leader. The next search starts after delay.
func (c *Client) postponeSearch(delay time.Duration) {
	c.lastFrameTime = time.Now()
	c.searchStartTime.Store(nil)
	c.searchTimer.Reset(delay)
}

// closePreviousSession keeps the connection of an earlier term's leader if that leader ends its session
// within stalledTimeout. Its successor's greeting can arrive first.
func (c *Client) closePreviousSession() {
	if c.previous == nil {
		return
	}
	c.previous.stopWriter()
	if replaced := c.previous.connection; replaced.isAttached() {
		replaced.sessionEndTimer = time.AfterFunc(stalledTimeout, replaced.closeConnection)
	} else {
		replaced.closeConnection()
	}
	c.previous = nil
}

// handleReplacedSessionEnd makes the connection of an earlier leader idle again.
func (c *Client) handleReplacedSessionEnd(from *connection) {
	if c.previous != nil && c.previous.connection == from {
		c.closePreviousSession()
	}
	if from.sessionEndTimer != nil && from.sessionEndTimer.Stop() {
		from.hasSession = false
	}
}

// These errors end the current session, but not the client.
var (
	errReconnect    = errors.New("session must be reopened")
	errSessionEnded = fmt.Errorf("%w: the controller ended it", errReconnect)
)

func (c *Client) handleSessionEvent(received event) error {
	c.closePreviousSession()
	err := received.err
	if err == nil {
		c.isSilent.Store(false)
		if err = c.handleFrame(received.frame); !errors.Is(err, errReconnect) {
			if received.connection.isAttached() || time.Since(c.lastFrameTime) < backoffTimeout {
				c.postponeSearch(silenceTimeout)
			}
			return err
		}
	}
	ended := c.current
	ended.stopWriter()
	c.current, ended.connection.hasSession = nil, false
	if !errors.Is(err, errSessionEnded) || !ended.connection.isAttached() {
		ended.connection.dropConnection(err)
	}
	if c.active.Swap(nil) == ended {
		c.options.Logger.Info("control-plane session ended", "leader", ended.greeting.Name, "error", err)
		c.postponeSearch(0)
	} else {
		c.options.Logger.Info("control-plane leader did not accept the session", "leader", ended.greeting.Name, "error", err)
		c.postponeSearch(retryInterval)
	}
	return nil
}

func (c *Client) handleFrame(frame *wire.LeaderFrame) error {
	c.recordLeaderTime(frame)
	c.recordConfirmations(frame)
	switch {
	case frame.IsSessionEnd:
		return errSessionEnded
	case frame.Welcome != nil:
		return c.handleWelcome(frame.Welcome)
	case frame.DeltaChunk != nil:
		return c.handleDeltaChunk(frame.DeltaChunk)
	case frame.Floor != nil:
		c.recordFloor(frame.Floor)
	case frame.ControllerAddresses != nil:
		c.setVoterReport(frame.VoterReport, c.voterReport.Load().GetFloor())
		c.setAddresses(frame.ControllerAddresses)
	case c.sessionState != c.newestState:
		// The versions in a message or reply are comparable with a peer's state only once the session has
		// reached that state. The senders repeat what is dropped.
	case frame.Message.GetPeerStamps() != nil && c.options.PeerStamps != nil:
		c.options.PeerStamps.Store(frame.Message.PeerStamps)
	case frame.Message != nil:
		c.options.OnMessage(frame.Message)
	case frame.AdminReply != nil:
		c.completeAdminRequest(frame.AdminReply)
	}
	return nil
}

func (c *Client) handleWelcome(welcome *wire.Welcome) error {
	if welcome.HasLostChanges {
		if err := c.options.OnLostChanges(); err != nil {
			return fmt.Errorf("record that the control plane has lost committed changes: %w", err)
		}
	}
	if welcome.Refusal != "" {
		// A leader that is new, or was paused, needs time again to find that the node's previous process has ended.
		if c.refusedSince.IsZero() || c.refusalTerm != c.current.greeting.Term || time.Since(c.lastRefusalTime) > backoffTimeout {
			c.refusedSince = time.Now()
		}
		c.refusalTerm, c.lastRefusalTime = c.current.greeting.Term, time.Now()
		if welcome.IsRefusalTemporary && time.Since(c.refusedSince) < refusalTimeout {
			return fmt.Errorf("%w: %s", errReconnect, welcome.Refusal)
		}
		err := fmt.Errorf("the control plane refused the node: %s", welcome.Refusal)
		if welcome.IsNodeRemoved {
			return RemovalError{err}
		}
		return err
	}
	if welcome.CurrentIncarnation != 0 {
		c.expectedIncarnation = welcome.CurrentIncarnation
		return fmt.Errorf("%w: the registration must follow incarnation %d", errReconnect, welcome.CurrentIncarnation)
	}
	if welcome.Incarnation == 0 {
		return c.registerAgain()
	}
	c.incarnation, c.refusedSince = welcome.Incarnation, time.Time{}
	c.options.Logger.Info("connected to the control-plane leader", "leader", c.current.greeting.Name, "incarnation", c.incarnation)
	c.active.Store(c.current)
	c.evidence.resendSuspicions(c.current)
	c.resendAdminRequests()
	return nil
}

func (c *Client) registerAgain() error {
	err := fmt.Errorf("%w: incarnation %d is superseded", errReconnect, c.incarnation)
	c.resetRegistration()
	return err
}
