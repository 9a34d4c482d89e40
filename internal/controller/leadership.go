package controller

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// maxQueuedProposalCount bounds the proposals that wait for Raft to accept them.
const maxQueuedProposalCount = 4096

var errOutcomeUnknown = errors.New("the leader cannot tell whether the change was committed")

// leadership runs a failover.Leader for one Raft term, and implements failover.Effects. Inputs call
// the machine under mutex on their own goroutines, so a heartbeat wakes no other goroutine.
type leadership struct {
	// ctx ends with the leadership.
	ctx        context.Context
	controller *Controller
	member     *member
	term       uint64
	quorum     *quorumChecker
	startTime  time.Time
	hasInput   chan struct{}
	proposals  chan proposal
	// controllerAddresses is an encoded LeaderFrame.
	controllerAddresses atomic.Pointer[[]byte]
	// publishedAddresses and publishedVoters are its content. They belong to the goroutine of runMembership.
	publishedAddresses []string
	publishedVoters    []*wire.Member
	// floorMemberIDs is set before the first session.
	floorMemberIDs atomic.Pointer[[]string]
	// unconfirmedNodes has the incarnation of each node that has had no session in this term. It is replaced under mutex.
	unconfirmedNodes atomic.Pointer[map[protocol.NodeID]uint64]
	// hasStalledSessions is the last result of the check in transferIfSessionsStall.
	hasStalledSessions atomic.Bool
	// growthMutex serializes the requests that enlarge the metadata.
	growthMutex sync.Mutex
	// membershipMutex serializes changes of the Raft configuration.
	membershipMutex sync.Mutex
	// announcedIDs has the controllers whose promotion or removal is announced. It requires membershipMutex.
	announcedIDs map[string]bool

	mutex         sync.Mutex
	machine       *failover.Leader
	state         *cluster.State // the latest that machine has received
	sessions      map[protocol.NodeID]*session
	gateways      map[protocol.NodeID]*session
	reconnects    reconnectHistory
	requests      map[uint64]chan requestOutcome
	lastRequestID uint64
	distributor   distributor
	// loggedDegradations has the cause of each node that was degraded at the latest state.
	loggedDegradations map[string]string
}

type proposal struct {
	id      uint64
	command *protocol.Command
}

type requestOutcome struct {
	result       *protocol.ChangeResult
	stateVersion uint64
}

// runLeadership serves nodes until ctx ends.
func (c *Controller) runLeadership(ctx context.Context, m *member) {
	l := &leadership{
		ctx: ctx, controller: c, member: m, term: m.raft.CurrentTerm(), startTime: time.Now(),
		hasInput:    make(chan struct{}, 1),
		proposals:   make(chan proposal, maxQueuedProposalCount),
		sessions:    map[protocol.NodeID]*session{},
		gateways:    map[protocol.NodeID]*session{},
		reconnects:  reconnectHistory{},
		requests:    map[uint64]chan requestOutcome{},
		distributor: newDistributor(),

		announcedIDs: map[string]bool{},
	}
	l.quorum = newQuorumChecker(ctx, m, l.term)
	// The barrier fails during a leadership transfer, which itself can fail.
	for waitForFuture(ctx, m.raft.Barrier(0)) != nil {
		if !timeutil.SleepFor(ctx, appendRetryInterval) {
			return
		}
	}
	c.stateMachine.recordElection(c.options.Name)
	l.publishAddresses()
	l.mutex.Lock()
	state := c.stateMachine.setObserver(l.handleState)
	l.state = state
	l.initializeUnconfirmedNodes()
	l.machine = failover.NewLeader(time.Since(l.startTime), c.options.Failover, state, l)
	for id, downTime := range c.stateMachine.getDownTimes() {
		l.machine.InheritDowntime(id, time.Since(downTime))
	}
	l.mutex.Unlock()
	defer c.stateMachine.setObserver(nil)

	var group sync.WaitGroup
	defer group.Wait()
	group.Go(l.runTicks)
	group.Go(l.runProposals)
	group.Go(l.runMembership)
	group.Go(l.resumeFinalization)
	for ctx.Err() == nil && c.stateMachine.getState().ClusterID == "" {
		_, _ = l.submitChange(ctx, &protocol.Change{Operation: &protocol.Change_CreateCluster{CreateCluster: m.initialization.ClusterId}})
	}
	// A new cluster gets its version before the first node registers.
	initialVersion := m.initialization.ClusterVersion
	for ctx.Err() == nil && len(state.Nodes) == 0 && !c.stateMachine.getState().HasVersion(initialVersion) {
		_, _ = l.submitChange(ctx, buildVersionChange(initialVersion, false))
	}
	l.convertCluster(ctx)

	c.options.Logger.Info("became the leader", "term", l.term, "state_version", state.Version)
	c.setLeadership(l)
	group.Go(l.executeOmittedRequests)
	<-ctx.Done()
	c.setLeadership(nil)
	c.options.Logger.Info("stopped being the leader", "term", l.term)
}

// updateMachine calls input under the mutex, and schedules a Tick.
func (l *leadership) updateMachine(input func(now time.Duration)) {
	l.mutex.Lock()
	input(time.Since(l.startTime))
	l.mutex.Unlock()
	channels.SendSignal(l.hasInput)
}

func (l *leadership) runTicks() {
	ticker := time.NewTicker(detector.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.hasInput:
		case <-ticker.C:
		}
		l.mutex.Lock()
		l.machine.Tick(time.Since(l.startTime))
		l.distributeDeltas()
		l.logDistribution()
		l.mutex.Unlock()
	}
}

func (l *leadership) handleState(state *cluster.State, delta *protocol.StateDelta) {
	failedNames := map[string][]string{} // by cause
	l.updateMachine(func(now time.Duration) {
		l.machine.HandleState(now, state, delta)
		for _, node := range delta.Nodes {
			if !node.IsAlive && l.state.IsNodeAlive(node.Id) {
				cause := l.machine.GetDetector().GetFailureCause(node.Id)
				failedNames[cause] = append(failedNames[cause], node.Name)
			}
			if node.Slowness != nil && l.state.Nodes[node.Id].GetSlowness() == nil {
				l.controller.options.Logger.Warn("declared a node slow", "node", node.Name, "evidence", cluster.DescribeSlowness(node.Slowness))
			}
		}
		l.logDegradations()
		l.state = state
		l.notifyCopyHolders(delta)
		l.distributor.recordDelta(now)
		l.distributeDeltas()
	})
	for cause, names := range failedNames {
		l.controller.options.Logger.Info("declared nodes down", "cause", cause, "state_version", state.Version, "nodes", names)
	}
	for _, event := range l.controller.stateMachine.listEvents() {
		if event.StateVersion == state.Version {
			l.controller.options.Logger.Info("cluster changed", "kind", event.Kind, "count", event.Count, "state_version", state.Version, "description", event.Description)
		}
	}
}

// logDegradations explains the promotions on nodes that are not declared down. It requires mutex.
func (l *leadership) logDegradations() {
	causes := l.machine.GetDetector().ListDegradationCauses()
	for name, cause := range causes {
		if cause != l.loggedDegradations[name] {
			l.controller.options.Logger.Warn("declared a node degraded", "node", name, "cause", cause)
		}
	}
	l.loggedDegradations = causes
}

// runProposals passes proposals to Raft in order, without waiting for them to commit.
func (l *leadership) runProposals() {
	leadershipID := rand.Uint64() | 1
	for {
		select {
		case <-l.ctx.Done():
			return
		case next := <-l.proposals:
			next.command.Id, next.command.LeadershipId = rand.Uint64()|1, leadershipID
			future := l.member.raft.Apply(wire.EncodeMessage(next.command), 0)
			go func() {
				var results []*protocol.ChangeResult
				if future.Error() == nil {
					results, _ = future.Response().([]*protocol.ChangeResult)
				}
				l.updateMachine(func(now time.Duration) { l.machine.HandleProposalResult(now, next.id, results) })
			}()
		}
	}
}

// submitChange commits change as part of the next entry.
func (l *leadership) submitChange(ctx context.Context, change *protocol.Change) (requestOutcome, error) {
	outcomes := make(chan requestOutcome, 1)
	l.updateMachine(func(now time.Duration) {
		l.lastRequestID++
		l.requests[l.lastRequestID] = outcomes
		l.machine.SubmitRequest(now, l.lastRequestID, change)
	})
	select {
	case outcome := <-outcomes:
		if outcome.result != nil {
			return outcome, nil
		}
	case <-ctx.Done():
	}
	return requestOutcome{}, errOutcomeUnknown
}

func (l *leadership) Propose(proposalID uint64, command *protocol.Command) {
	channels.SendOrDrop(l.proposals, proposal{proposalID, command}) // The machine times a dropped proposal out.
}

func (l *leadership) ConfirmQuorum(round uint64) {
	go func() {
		if l.quorum.confirmQuorum(l.ctx) {
			l.updateMachine(func(now time.Duration) { l.machine.HandleQuorumConfirmed(now, round) })
		}
	}()
}

func (l *leadership) SendToNode(node protocol.NodeID, message *protocol.ControllerMessage) {
	if s := cmp.Or(l.sessions[node], l.gateways[node]); s != nil {
		s.sendMessage(message)
	}
}

func (l *leadership) CompleteRequest(requestID uint64, result *protocol.ChangeResult, stateVersion uint64) {
	if outcomes := l.requests[requestID]; outcomes != nil {
		delete(l.requests, requestID)
		outcomes <- requestOutcome{result, stateVersion}
	}
}
