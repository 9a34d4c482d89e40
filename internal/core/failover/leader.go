// Package failover makes the control-plane leader's decisions from the verdicts of package detector:
// promotion, removal, handoff and the merging of requests into Raft entries. It is a pure state machine.
package failover

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/invariant"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Options configures a Leader.
type Options struct {
	// FailureTimeout is how long a node may be silent before it is declared down.
	FailureTimeout time.Duration
	// RebuildDelay is how long a node may be down before its copies are rebuilt elsewhere. A shard
	// below min_in_sync_copies does not wait for it.
	RebuildDelay time.Duration
	// PeersPerNode and MaxRecoveriesPerNode are described in placement.Options.
	PeersPerNode         int
	MaxRecoveriesPerNode int
}

// GetDefaultOptions returns the production defaults.
func GetDefaultOptions() Options {
	return Options{FailureTimeout: 600 * time.Millisecond, RebuildDelay: time.Minute, PeersPerNode: 8, MaxRecoveriesPerNode: 4}
}

// Effects performs a Leader's outputs. The Leader calls it only from Tick. Its methods must neither
// block nor call back into the Leader.
type Effects interface {
	// Propose appends command to the Raft log. HandleProposalResult reports the outcome.
	Propose(proposalID uint64, command *protocol.Command)
	// ConfirmQuorum checks that a quorum still follows this leader at some time after the call.
	// HandleQuorumConfirmed reports success; a failure needs no report.
	ConfirmQuorum(round uint64)
	// SendToNode sends message on the node's session, if there is one.
	SendToNode(node protocol.NodeID, message *protocol.ControllerMessage)
	// CompleteRequest answers a SubmitRequest. A nil result means that the outcome is unknown.
	CompleteRequest(requestID uint64, result *protocol.ChangeResult, stateVersion uint64)
}

// Leader lives for one Raft leadership. It is not safe for concurrent use.
//
// Inputs only update its components. Each Tick then runs them in order: the detector marks the shards of
// changed nodes as dirty, the promoter reviews those, and the proposalQueue commits the resulting changes.
type Leader struct {
	*clusterView
	quorum    *quorumTracker
	promoter  *promoter
	catalog   *catalogTracker
	proposals *proposalQueue
	retention *retentionClock
	waits     *waitReporter

	// callerNow is the caller's latest time.
	callerNow time.Duration
	// shardChanges and damageReports are the nodes' requests since the last entry.
	shardChanges  map[protocol.ShardID]*protocol.ShardChange
	damageReports map[protocol.CopyID]*protocol.DamageReport
	restorations  map[protocol.ShardID]*protocol.Restoration
	// removalShards have a member to remove.
	removalShards map[protocol.ShardID]bool
	// restartShards must start their restore again.
	restartShards map[protocol.ShardID]bool
}

// NewLeader starts a leadership. state, which may be nil, must include every entry that earlier
// leaders committed.
func NewLeader(now time.Duration, options Options, state *cluster.State, effects Effects) *Leader {
	defaults := GetDefaultOptions()
	options.FailureTimeout = cmp.Or(options.FailureTimeout, defaults.FailureTimeout)
	options.MaxRecoveriesPerNode = cmp.Or(options.MaxRecoveriesPerNode, defaults.MaxRecoveriesPerNode)
	state = cmp.Or(state, &cluster.State{})
	view := &clusterView{
		options: options, effects: effects, state: state,
		planner:     placement.NewPlanner(placement.Options{PeersPerNode: options.PeersPerNode, MaxRecoveriesPerNode: options.MaxRecoveriesPerNode}, state),
		dirtyShards: map[protocol.ShardID]bool{},
	}
	view.detector = detector.NewDetector(detector.Options{FailureTimeout: options.FailureTimeout, RebuildDelay: options.RebuildDelay}, state, view.planner, view)
	l := &Leader{
		clusterView: view, callerNow: now, catalog: newCatalogTracker(view), retention: newRetentionClock(view),
		proposals:     &proposalQueue{clusterView: view, shards: map[protocol.ShardID]bool{}},
		shardChanges:  map[protocol.ShardID]*protocol.ShardChange{},
		damageReports: map[protocol.CopyID]*protocol.DamageReport{},
		restorations:  map[protocol.ShardID]*protocol.Restoration{},
		removalShards: map[protocol.ShardID]bool{},
		restartShards: map[protocol.ShardID]bool{},
	}
	l.quorum = &quorumTracker{clusterView: view, proposals: l.proposals, retention: l.retention}
	l.promoter = &promoter{clusterView: view, quorum: l.quorum, promotions: map[protocol.ShardID]*promotion{}, handoffShards: map[protocol.ShardID]bool{}}
	l.waits = &waitReporter{clusterView: view, promoter: l.promoter, catalog: l.catalog, catchUpStartTimes: map[protocol.ShardID]time.Duration{}}
	return l
}

// InheritDowntime reports, before the first Tick, how long node was down under earlier leaders.
func (l *Leader) InheritDowntime(node protocol.NodeID, downtime time.Duration) {
	l.detector.InheritDowntime(node, downtime)
}

// GetDetector returns the Leader's detector, for queries only.
func (l *Leader) GetDetector() *detector.Detector {
	return l.detector
}

func (l *Leader) advanceClock(now time.Duration) {
	step := max(0, now-l.callerNow)
	l.callerNow = now
	l.retention.addElapsedTime(step)
	l.now = l.detector.AdvanceClock(step)
}

// Tick runs timers and emits all outputs. Call it after each batch of inputs, which is cheap, and
// at least every detector.TickInterval.
func (l *Leader) Tick(now time.Duration) {
	l.advanceClock(now)
	if l.detector.Tick() {
		l.hasNewWork, l.promoter.needsSealing = true, true
	}
	l.proposals.completeRequests()
	l.reviewDirtyShards()
	l.promoter.checkReplies()
	l.proposals.proposeBatch(func() []*protocol.Change {
		return slices.Concat(l.collectNodeChanges(), l.catalog.collectCatalogChanges(), l.collectShardChanges(), l.retention.collectTick())
	})
	l.promoter.sendSeals(l.proposals.shards)
	l.catalog.requestAppliedVersions()
	l.quorum.answerBarriers()
	l.quorum.requestQuorumRound()
}

// HandleState installs the state that delta produced. Call it for every applied entry that has a
// delta, in order.
func (l *Leader) HandleState(now time.Duration, state *cluster.State, delta *protocol.StateDelta) {
	l.advanceClock(now)
	if state.Version != delta.Version || state.Version <= l.state.Version {
		invariant.ReportViolation("state version %d with delta version %d follows version %d", state.Version, delta.Version, l.state.Version)
	}
	// A new version may have a way to repair a shard, and any node can be the eligible one that the rack invariant waits for.
	affectsAllShards := state.ClusterVersion != l.state.ClusterVersion || slices.ContainsFunc(delta.Nodes, func(node *protocol.Node) bool {
		return cluster.IsNodeUsable(l.state.Nodes[node.Id]) && !cluster.IsNodeUsable(node)
	})
	l.state = state
	l.planner.UpdateState(state, delta)
	if affectsAllShards {
		for _, id := range l.planner.ListUnsettledShards() {
			l.dirtyShards[id] = true
		}
	}
	l.catalog.trackCatalogDelta(delta)
	l.retention.trackState(len(delta.Indices)+len(delta.DeletedIndexNames) > 0)
	l.detector.ApplyState(state, delta)
	for _, shard := range delta.Shards {
		l.dirtyShards[shard.Id] = true
	}
	for _, id := range delta.DeletedShardIds {
		l.dirtyShards[id] = true
	}
	l.hasNewWork = true
}

// HandleNodeMessage accepts a message from the node's session. Parts that are stale, or that concern
// another node's copy, are ignored.
func (l *Leader) HandleNodeMessage(now time.Duration, node protocol.NodeID, message *protocol.NodeMessage) {
	l.advanceClock(now)
	if l.detector.GetNode(node) == nil {
		return
	}
	for _, change := range message.GetChanges() {
		l.queueShardChange(node, change)
	}
	for _, reply := range message.GetSealReplies() {
		l.promoter.recordSealReply(node, reply)
	}
	for _, report := range message.GetDamageReports() {
		l.queueDamageReport(node, report)
	}
	for _, restoration := range message.GetRestorations() {
		l.queueRestoration(node, restoration)
	}
	if report := message.GetDiskReport(); report != nil {
		l.handleDiskReport(node, report)
	}
	if report := message.GetLatencyReport(); report != nil {
		l.detector.HandleLatencyReport(node, report)
	}
	if interval := message.GetRetentionTickIntervalNs(); interval > 0 {
		l.retention.handleTickRequest(time.Duration(interval))
	}
	if version := message.GetAppliedStateVersion(); version > l.catalog.appliedVersions[node] {
		l.catalog.appliedVersions[node] = version
	}
	l.handleForwarderMessage(l.detector.GetNode(node), message)
}

// reviewDirtyShards starts and ends promotions, and finds the members to remove.
func (l *Leader) reviewDirtyShards() {
	if len(l.dirtyShards) == 0 {
		return
	}
	for _, id := range listSortedKeys(l.dirtyShards) {
		shard := l.state.GetShard(id).ResolveHandoff()
		l.promoter.reviewShard(id, shard)
		l.waits.trackCatchUp(id, shard)
		if len(l.listRemovableMembers(shard)) > 0 {
			l.removalShards[id] = true
		}
		if l.promoter.needsRestoreRestart(shard) {
			l.restartShards[id] = true
		}
	}
	l.dirtyShards = map[protocol.ShardID]bool{}
	l.hasNewWork = true
}
