// Package detector decides which nodes are up, and how far the control-plane leader may rely on each.
// It is a pure state machine, which the tests of package failover drive through a Leader.
// The comment of Detector is the overview of all failure detection.
package detector

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/jitter"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	// HeartbeatInterval is how often a node sends a heartbeat.
	HeartbeatInterval = 100 * time.Millisecond
	// TickInterval is the longest time that the caller should leave between calls of Tick.
	TickInterval = 10 * time.Millisecond
	// MaxClockStep is the most that the clock advances between two calls. Any more is time in
	// which the leader itself did not run, and must not count as the nodes' silence.
	MaxClockStep = 100 * time.Millisecond
)

// Options configures a Detector. failover.Options describes the fields.
type Options struct {
	FailureTimeout, RebuildDelay time.Duration
}

// Effects performs a Detector's outputs. Its methods must neither block nor call back into the Detector.
type Effects interface {
	// SendToNode sends message on the node's session, if there is one.
	SendToNode(node protocol.NodeID, message *protocol.ControllerMessage)
	// ReviewShard reports that the record or Status of one of the shard's nodes has changed.
	ReviewShard(id protocol.ShardID)
}

// Detector lives for one Raft leadership, and is not safe for concurrent use. A wrong verdict costs time but
// never a write, because only the replication protocol decides what is committed.
//
// Inputs only record evidence. Each Tick then derives every node's Status in two steps.
//
// First it decides whether the node is reachable. Three rules can deny that, the fastest first:
//
//  1. Its session has closed, and no other has opened within sessionResetGrace (sessions.go).
//  2. Observers in two racks suspect it, and the leader's own probe stays unanswered (evidence.go). The
//     observers are the other nodes and gateways, whose linkmonitor.Monitor reports overdue replies. If only one
//     has reported, the leader asks others to ping the node (second_opinion.go). The probe's timeout grows with
//     the recent jitter of the node, the cluster and the leader, so a lossy network or a shortage of CPU time
//     falls back to rule 3. The verdict is provisional: the next heartbeat readmits the node without a backoff.
//  3. It has sent no heartbeat for FailureTimeout (sessions.go).
//
// Under each rule, the first failure in a rack shortens the wait for the others, so that a rack fails in one Raft
// entry. All three wait during a grace period after an election, after a pause of the leader, and while most
// nodes are silent, since the fault is then more likely the leader's.
//
// Then it decides how far a reachable node can be used (status.go):
//
//   - It is degraded, and loses its roles, if its heartbeats report a stalled disk (measured in package node), or
//     if it is cut off from its peers (isolation.go). If most nodes look so, which indicates load, at most a third are.
//   - After repeated failures it stays down, and then without primaries, for an exponential backoff.
//   - It stays up despite either if a shard would otherwise lack min_in_sync_copies.
//   - It is slow if its replication links or its syncs take much longer than those of the other nodes (latency.go,
//     outliers.go). It then hands off its primaries, and its copies follow outside the in-sync sets until it has kept
//     up for a while (slowness.go). Its primaries return in steps, and a node that is merely late gives up some of
//     them (shedding.go). Package placement limits how many the other nodes take.
//
// Three mechanisms need no verdict of the leader. A primary asks to remove a replica that makes no progress for
// FailureTimeout (package replication). A linkmonitor.Monitor relays around one bad link. And nodes that wait for
// a failover make the controllers replace a silent leader early (package controller).
//
// See journal/failure-detection.md, journal/evidence-based-detection.md and journal/slow-machines.md.
type Detector struct {
	options Options
	effects Effects
	state   *cluster.State
	planner *placement.Planner
	// now does not advance while the process is not scheduled.
	now, nextScanTime time.Duration
	// monitorList has the values of monitors, in a deterministic order.
	monitors    map[protocol.NodeID]*NodeMonitor
	monitorList []*NodeMonitor

	// No node is declared unreachable before graceEndTime.
	graceEndTime time.Duration
	// massSilenceEndTime is nonzero while most nodes are silent, and limits the wait for them.
	massSilenceEndTime time.Duration
	// isTransferPending means that more nodes reach another controller than this leader.
	isTransferPending bool
	// searchingNodeCount is the highest number of nodes that ask another voter for a leader, but not this one.
	searchingNodeCount int
	isCutOff           bool
	// lastMassSilenceTime is when most nodes were last silent.
	lastMassSilenceTime time.Duration
	// rackCrashEndTimes holds, for a rack in which a node has just crashed, until when its other nodes
	// get no sessionResetGrace. See journal/rack-crash.md.
	rackCrashEndTimes map[string]time.Duration
	// leaderJitter is how late the leader's own ticks have been.
	leaderJitter jitter.Peak

	degradedNodeCount int
	// lastCommonSymptomTime is when most nodes last had a stalled disk or were isolated.
	lastCommonSymptomTime time.Duration
	latencies             latencyTable
	// balancingStartTime postpones balancing until the set of nodes has been stable for balancingDelay.
	balancingStartTime time.Duration
}

// NodeMonitor holds what the leader knows about one node. Only the Detector changes it.
type NodeMonitor struct {
	Record *protocol.Node
	Status Status

	// IsConnected means that the node has a session.
	IsConnected bool
	// Health is from the session's latest heartbeat, or nil before the first one.
	Health *protocol.NodeHealth
	// HasSavedIncarnation means that the node has applied registrationVersion, a state version with its current incarnation.
	HasSavedIncarnation bool
	registrationVersion uint64
	// lastHeardTime is that of the latest heartbeat, registration or session opening.
	lastHeardTime time.Duration
	// reconnectDeadline applies while the node is not connected.
	reconnectDeadline time.Duration
	isReachable       bool
	// isSuspected is set if a primary has asked to remove one of its copies while it had no session.
	isSuspected bool
	// needsMemberCheck is set when another node reports this one as unresponsive.
	needsMemberCheck    bool
	nextMemberCheckTime time.Duration

	evidence nodeEvidence
	// jitter is how late the node's heartbeats and answers to probes have been.
	jitter jitter.Peak
	// isProvisionallyDown is set from a verdict by evidence until the node is heard, or FailureTimeout confirms it.
	isProvisionallyDown bool

	slowness slownessHistory

	nodeHistory
}

// NewDetector starts with a grace period. It keeps the node conditions of planner up to date.
func NewDetector(options Options, state *cluster.State, planner *placement.Planner, effects Effects) *Detector {
	d := &Detector{
		options: options, effects: effects, state: state, planner: planner,
		monitors: map[protocol.NodeID]*NodeMonitor{}, rackCrashEndTimes: map[string]time.Duration{},
		latencies: latencyTable{byLink: map[[2]protocol.NodeID]*latencySeries{}},
	}
	d.startReconnectGrace()
	for _, id := range slices.Sorted(maps.Keys(state.Nodes)) {
		d.updateMonitor(state.Nodes[id])
	}
	return d
}

// AdvanceClock precedes each input. It returns the time on a clock that starts at zero and omits the leader's pauses.
func (d *Detector) AdvanceClock(elapsed time.Duration) time.Duration {
	d.now += min(elapsed, MaxClockStep)
	d.leaderJitter.AddSample(d.now, elapsed-TickInterval)
	if elapsed > max(MaxClockStep, d.options.FailureTimeout/2) {
		d.startReconnectGrace()
	}
	return d.now
}

// Tick updates every node's Status if that is due, and reports whether it was.
func (d *Detector) Tick() bool {
	if d.now < d.nextScanTime {
		return false
	}
	// Half the interval, so that a timer that fires slightly early does not skip a scan.
	d.nextScanTime = d.now + TickInterval/2
	d.reviewSlowness()
	d.scanNodes()
	return true
}

// ApplyState installs the state that delta produced. The planner must already have it.
func (d *Detector) ApplyState(state *cluster.State, delta *protocol.StateDelta) {
	d.state = state
	for _, id := range delta.DeletedNodeIds {
		d.deleteMonitor(id)
	}
	for _, record := range delta.Nodes {
		d.updateMonitor(record)
	}
}

// HandleReports records the peers that observer has found silent. For a gateway, observer needs only Record and Health.
func (d *Detector) HandleReports(observer *NodeMonitor, message *protocol.NodeMessage) {
	d.recordSuspicions(observer, message.GetSuspicions())
	for _, id := range message.GetSilentNodeIds() {
		if d.monitors[id] != nil {
			observer.isolation.recordSilenceReport(d.now, id)
		}
	}
	for _, id := range message.GetUnresponsiveNodeIds() {
		if monitor := d.monitors[id]; monitor != nil {
			monitor.needsMemberCheck = true
			observer.isolation.recordUnresponsiveReport(d.now, id)
			d.recordBlockedRecovery(observer, monitor)
		}
	}
}

// GetNode returns nil for a node that the state lacks.
func (d *Detector) GetNode(id protocol.NodeID) *NodeMonitor {
	return d.monitors[id]
}

// ListNodes returns all nodes in a deterministic order. The caller must not change the slice.
func (d *Detector) ListNodes() []*NodeMonitor {
	return d.monitorList
}
