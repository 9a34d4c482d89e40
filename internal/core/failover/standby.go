package failover

import (
	"cmp"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Standby keeps a controller that does not lead ready to become a Leader: it has the planner's indexes of the current
// state, and the evidence that detector.Standby describes. It is not safe for concurrent use.
type Standby struct {
	options   Options
	state     *cluster.State
	planner   *placement.Planner
	detector  *detector.Standby
	callerNow time.Duration
}

// StandbySender sends a probe or a request for a second opinion to a node that has no session. It must neither block
// nor call back into the Standby.
type StandbySender func(node protocol.NodeID, message *protocol.ControllerMessage)

// SendToNode implements detector.Effects.
func (send StandbySender) SendToNode(node protocol.NodeID, message *protocol.ControllerMessage) {
	send(node, message)
}

// ReviewShard implements detector.Effects. A new Leader reviews the shards itself.
func (StandbySender) ReviewShard(protocol.ShardID) {}

// NewStandby accepts a nil state.
func NewStandby(now time.Duration, options Options, state *cluster.State, send StandbySender) *Standby {
	defaults := GetDefaultOptions()
	options.FailureTimeout = cmp.Or(options.FailureTimeout, defaults.FailureTimeout)
	options.MaxRecoveriesPerNode = cmp.Or(options.MaxRecoveriesPerNode, defaults.MaxRecoveriesPerNode)
	options.LargeClusterNodeCount = cmp.Or(options.LargeClusterNodeCount, defaults.LargeClusterNodeCount)
	s := &Standby{options: options, state: cmp.Or(state, &cluster.State{}), callerNow: now}
	s.planner = placement.NewPlanner(placement.Options{PeersPerNode: options.PeersPerNode, MaxRecoveriesPerNode: options.MaxRecoveriesPerNode}, s.state)
	detectorOptions := detector.Options{FailureTimeout: options.FailureTimeout, RebuildDelay: options.RebuildDelay, LargeClusterNodeCount: options.LargeClusterNodeCount}
	s.detector = detector.NewStandby(detectorOptions, s.state, s.planner, send)
	return s
}

// GetStateVersion returns the version of the latest state.
func (s *Standby) GetStateVersion() uint64 {
	return s.state.Version
}

func (s *Standby) advanceClock(now time.Duration) {
	s.detector.AdvanceClock(max(0, now-s.callerNow))
	s.callerNow = now
}

// HandleState is as in Leader.
func (s *Standby) HandleState(now time.Duration, state *cluster.State, delta *protocol.StateDelta) {
	s.advanceClock(now)
	s.state = state
	s.planner.UpdateState(state, delta)
	s.detector.ApplyState(state, delta)
}

// HandleSessionlessFrame accepts the suspicions in message, or the answer to a probe. health and message may be nil.
func (s *Standby) HandleSessionlessFrame(now time.Duration, sender *protocol.Node, health *protocol.NodeHealth, message *protocol.NodeMessage) {
	s.advanceClock(now)
	s.detector.HandleFrame(sender, health, message.GetSuspicions())
}

// Tick reports whether a failover waits for the leader. Call it every detector.TickInterval while it needsTicks, and
// again after the next frame.
func (s *Standby) Tick(now time.Duration) (needsLeader, needsTicks bool) {
	s.advanceClock(now)
	return s.detector.Tick()
}
