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

// maxQueuedProposalCount bounds the proposals that wait for Raft to accept them. Only one that has timed out is
// followed by another before its result.
const maxQueuedProposalCount = 16

// failoverDuration covers the entries and deltas that follow a verdict.
const failoverDuration = time.Second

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
	// heartbeatIntervalMs is zero unless the nodes align their heartbeats.
	heartbeatIntervalMs atomic.Uint32
	isFailoverActive    bool
	// membershipMutex serializes changes of the Raft configuration.
	membershipMutex sync.Mutex

	mutex         sync.Mutex
	machine       *failover.Leader
	state         *cluster.State // the latest that machine has received
	sessions      map[protocol.NodeID]*session
	gateways      map[protocol.NodeID]*session
	requests      map[uint64]chan requestOutcome
	lastRequestID uint64
	// gatewayBatchTime is that of the last or the next registration of gateways.
	gatewayBatchTime time.Time
	distributor      *distributor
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
		ctx: ctx, controller: c, member: m, term: m.raft.CurrentTerm(), startTime: c.standby.startTime,
		hasInput:    make(chan struct{}, 1),
		proposals:   make(chan proposal, maxQueuedProposalCount),
		sessions:    map[protocol.NodeID]*session{},
		gateways:    map[protocol.NodeID]*session{},
		requests:    map[uint64]chan requestOutcome{},
		distributor: newDistributor(),
	}
	l.quorum = newQuorumChecker(ctx, m, l.term)
	// The barrier fails during a leadership transfer, which itself can fail.
	for waitForFuture(ctx, m.raft.Barrier(0)) != nil {
		if !timeutil.SleepFor(ctx, appendRetryInterval) {
			return
		}
	}
	c.stateMachine.recordElection(c.options.Name)
	state := c.standby.handOver(l)
	defer c.standby.resume()

	var group sync.WaitGroup
	defer group.Wait()
	group.Go(l.runTicks)
	group.Go(l.runProposals)
	group.Go(l.runMembership)
	for ctx.Err() == nil && c.stateMachine.getState().ClusterID == "" {
		_, _ = l.submitChange(ctx, &protocol.Change{Operation: &protocol.Change_CreateCluster{CreateCluster: m.initialization.ClusterId}})
	}
	// A new cluster gets its version before the first node registers.
	initialVersion := m.initialization.ClusterVersion
	for ctx.Err() == nil && len(state.Nodes) == 0 && !c.stateMachine.getState().HasVersion(initialVersion) {
		_, _ = l.submitChange(ctx, buildVersionChange(initialVersion, false))
	}
	// This controller has such a state only after --convert-version-1.
	for ctx.Err() == nil && !c.stateMachine.getState().HasVersion(cluster.Version2) {
		_, _ = l.submitChange(ctx, &protocol.Change{Operation: &protocol.Change_LeaveVersion1{LeaveVersion1: true}})
	}

	c.options.Logger.Info("became the leader", "term", l.term, "state_version", state.Version)
	c.setLeadership(l)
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
	defer l.reportFailover(false)
	for failoverEndTime := time.Duration(0); ; {
		select {
		case <-l.ctx.Done():
			return
		case <-l.hasInput:
		case <-ticker.C:
		}
		l.mutex.Lock()
		now := time.Since(l.startTime)
		l.machine.Tick(now)
		l.distributeDeltas()
		l.logDistribution(now)
		if d := l.machine.GetDetector(); d.IsClusterLarge() && d.IsVerdictPending() {
			failoverEndTime = now + failoverDuration
		}
		l.mutex.Unlock()
		l.reportFailover(now < failoverEndTime)
	}
}

// reportFailover belongs to the goroutine of runTicks.
func (l *leadership) reportFailover(isActive bool) {
	if onFailover := l.controller.options.OnFailover; onFailover != nil && isActive != l.isFailoverActive {
		l.isFailoverActive = isActive
		onFailover(isActive)
	}
}

func (l *leadership) handleState(state *cluster.State, delta *protocol.StateDelta) {
	failedNames := map[string][]string{} // by cause
	l.updateMachine(func(now time.Duration) {
		l.announceDelta(now, delta)
		l.machine.HandleState(now, state, delta)
		l.publishHeartbeatInterval()
		for _, node := range delta.Nodes {
			if !node.IsAlive && l.state.IsNodeAlive(node.Id) {
				cause := l.machine.GetDetector().GetFailureCause(node.Id)
				failedNames[cause] = append(failedNames[cause], node.Name)
			}
			if node.Slowness != nil && l.state.Nodes[node.Id].GetSlowness() == nil {
				l.controller.options.Logger.Warn("declared a node slow", "node", node.Name, "evidence", cluster.DescribeSlowness(node.Slowness))
			}
		}
		l.state = state
		l.distributeDeltas()
	})
	for cause, names := range failedNames {
		l.controller.options.Logger.Info("declared nodes down", "cause", cause, "state_version", state.Version, "nodes", names)
	}
}

// logEvents logs the changes of the entry that produced stateVersion at commitTime.
func (l *leadership) logEvents(stateVersion uint64, commitTime time.Time) {
	for _, event := range l.controller.stateMachine.listEvents() {
		if event.StateVersion == stateVersion {
			proposalTime := time.UnixMilli(event.TimeMs)
			l.controller.options.Logger.Info("cluster changed", "kind", event.Kind, "count", event.Count, "state_version", stateVersion,
				"description", event.Description, "proposal_time", proposalTime, "commit_duration", commitTime.Sub(proposalTime).Round(time.Millisecond))
		}
	}
}

// publishHeartbeatInterval requires l.mutex.
func (l *leadership) publishHeartbeatInterval() {
	interval := l.machine.GetDetector().GetHeartbeatInterval()
	if interval == detector.HeartbeatInterval {
		interval = 0
	}
	l.heartbeatIntervalMs.Store(uint32(interval.Milliseconds()))
}

// runProposals passes proposals to Raft in order, without waiting for them to commit.
func (l *leadership) runProposals() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case next := <-l.proposals:
			next.command.Id = rand.Uint64() | 1
			future := l.member.raft.Apply(wire.EncodeMessage(next.command), 0)
			go func() {
				var results []*protocol.ChangeResult
				if future.Error() == nil {
					results, _ = future.Response().([]*protocol.ChangeResult)
				}
				var state *cluster.State
				var commitTime time.Time
				l.updateMachine(func(now time.Duration) {
					l.machine.HandleProposalResult(now, next.id, results)
					state, commitTime = l.state, l.startTime.Add(l.distributor.nodeProgress.lastCommitTime)
				})
				if state.CommandID == next.command.Id {
					l.logEvents(state.Version, commitTime)
				}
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
	} else if message.IsProbe {
		l.controller.standby.sendToNode(node, message)
	}
}

func (l *leadership) CompleteRequest(requestID uint64, result *protocol.ChangeResult, stateVersion uint64) {
	if outcomes := l.requests[requestID]; outcomes != nil {
		delete(l.requests, requestID)
		outcomes <- requestOutcome{result, stateVersion}
	}
}
