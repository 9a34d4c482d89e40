// Package failover makes every decision of the control-plane leader: failure detection, promotion,
// removal, handoff and the merging of requests into Raft entries. It is a pure state machine.
package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	// HeartbeatInterval is how often a node sends a heartbeat.
	HeartbeatInterval = 100 * time.Millisecond
	// TickInterval is the longest time that the caller should leave between calls of Tick.
	TickInterval = 10 * time.Millisecond
	// maxClockStep is the most that the Leader's clock advances between two calls. Any more is time in
	// which the leader itself did not run, and must not count as the nodes' silence.
	maxClockStep = 100 * time.Millisecond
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
	// DisableBatching proposes each change as its own Raft entry, without pacing. It gains nothing
	// in production, where it makes a rack loss cost one entry and one delta per shard; turn it on
	// only to measure that. See journal/control-plane-batching.md.
	DisableBatching bool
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
type Leader struct {
	options Options
	effects Effects
	state   *cluster.State
	planner *placement.Planner

	// now is the Leader's own clock, which stands still while the leader does not run. callerNow is
	// the caller's latest time.
	now, callerNow time.Duration
	nextScanTime   time.Duration
	// hasNewWork is set by whatever may give the next Raft entry a change.
	hasNewWork bool

	detector
	quorumTracker
	batcher
	catalogTracker
	// dirtyShards may need a promotion or the removal of a member.
	dirtyShards map[protocol.ShardID]bool
	// degradedShards have a member to remove.
	degradedShards map[protocol.ShardID]bool
	// handoffShards have a working primary on a node that is draining or stopping.
	handoffShards map[protocol.ShardID]bool
	attempts      map[protocol.ShardID]*attempt
	needsSealing  bool
	// catchUpStartTimes holds since when each shard has had a copy that is catching up.
	catchUpStartTimes map[protocol.ShardID]time.Duration
}

// NewLeader starts a leadership. state, which may be nil, must include every entry that earlier
// leaders committed.
func NewLeader(now time.Duration, options Options, state *cluster.State, effects Effects) *Leader {
	defaults := GetDefaultOptions()
	options.FailureTimeout = cmp.Or(options.FailureTimeout, defaults.FailureTimeout)
	options.MaxRecoveriesPerNode = cmp.Or(options.MaxRecoveriesPerNode, defaults.MaxRecoveriesPerNode)
	state = cmp.Or(state, &cluster.State{})
	l := &Leader{
		options: options, effects: effects, state: state, callerNow: now,
		planner: placement.NewPlanner(
			placement.Options{PeersPerNode: options.PeersPerNode, MaxRecoveriesPerNode: options.MaxRecoveriesPerNode}, state),
		detector:          detector{monitors: map[protocol.NodeID]*nodeMonitor{}, rackCrashEndTimes: map[string]time.Duration{}},
		batcher:           newBatcher(),
		dirtyShards:       map[protocol.ShardID]bool{},
		degradedShards:    map[protocol.ShardID]bool{},
		handoffShards:     map[protocol.ShardID]bool{},
		attempts:          map[protocol.ShardID]*attempt{},
		catchUpStartTimes: map[protocol.ShardID]time.Duration{},
	}
	l.startReconnectGrace()
	for _, id := range listSortedKeys(state.Nodes) {
		l.updateMonitor(state.Nodes[id])
	}
	l.startCatalogTracker()
	return l
}

func (l *Leader) advanceClock(now time.Duration) {
	step := max(0, now-l.callerNow)
	l.callerNow = now
	l.now += min(step, maxClockStep)
	if step > max(maxClockStep, l.options.FailureTimeout/2) {
		l.startReconnectGrace()
	}
}

// Tick runs timers and emits all outputs. Call it after each batch of inputs, which is cheap, and
// at least every TickInterval.
func (l *Leader) Tick(now time.Duration) {
	l.advanceClock(now)
	if l.now >= l.nextScanTime {
		// Half the interval, so that a timer that fires slightly early does not skip a scan.
		l.nextScanTime = l.now + TickInterval/2
		l.scanNodes()
		l.expireProposals()
		l.hasNewWork, l.needsSealing = true, true
	}
	l.completeRequests()
	l.reviewDirtyShards()
	l.proposeBatch()
	l.sendSeals()
	l.requestAppliedVersions()
	l.answerBarriers()
	l.requestQuorumRound()
}

// HandleState installs the state that delta produced. Call it for every applied entry that has a
// delta, in order.
func (l *Leader) HandleState(now time.Duration, state *cluster.State, delta *protocol.StateDelta) {
	l.advanceClock(now)
	l.state = state
	l.planner.UpdateState(state, delta)
	l.trackCatalogDelta(delta)
	for _, id := range delta.DeletedNodeIds {
		l.deleteMonitor(id)
	}
	for _, record := range delta.Nodes {
		l.updateMonitor(record)
	}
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
	if l.monitors[node] == nil {
		return
	}
	for _, change := range message.GetChanges() {
		l.queueShardChange(node, change)
	}
	for _, reply := range message.GetSealReplies() {
		l.recordSealReply(node, reply)
	}
	for _, report := range message.GetDamageReports() {
		l.queueDamageReport(node, report)
	}
	for _, id := range message.GetUnresponsiveNodeIds() {
		if monitor := l.monitors[id]; monitor != nil {
			monitor.needsMemberCheck = true
		}
	}
	if version := message.GetAppliedStateVersion(); version > l.appliedVersions[node] {
		l.appliedVersions[node] = version
	}
	if message.GetBarrierId() != 0 {
		l.queueBarrier(node, message.BarrierId)
	}
}

// reviewDirtyShards starts and ends promotion attempts, and finds the members to remove.
func (l *Leader) reviewDirtyShards() {
	if len(l.dirtyShards) == 0 {
		return
	}
	for _, id := range listSortedKeys(l.dirtyShards) {
		shard := l.state.GetShard(id).ResolveHandoff()
		l.reviewAttempt(id, shard)
		l.trackCatchUp(id, shard)
		if len(l.listRemovableMembers(shard)) > 0 {
			l.degradedShards[id] = true
		}
	}
	l.dirtyShards = map[protocol.ShardID]bool{}
	l.hasNewWork = true
}

// isPrimaryUp reports whether the shard's term has an intact owner that the detector considers up.
func (l *Leader) isPrimaryUp(shard *protocol.Shard) bool {
	node := l.state.FindPrimaryNode(shard)
	return node != nil && l.monitors[node.Id].status.IsUp && !shard.GetPrimary().IsDamaged
}

// listRemovableMembers returns the members that are failed or down, if marking them as failed
// changes the shard. Without a primary nothing is removed, so that every member stays promotable.
func (l *Leader) listRemovableMembers(shard *protocol.Shard) (ids []protocol.CopyID) {
	if !l.isPrimaryUp(shard) {
		return nil
	}
	hasUnmarkedMember := false
	for _, member := range shard.InSync {
		if member.IsFailed || !l.monitors[member.NodeId].status.IsUp {
			ids = append(ids, member.Id)
			hasUnmarkedMember = hasUnmarkedMember || !member.IsFailed
		}
	}
	if !hasUnmarkedMember && len(shard.InSync)-len(ids) < int(shard.MinInSyncCopies) {
		return nil
	}
	return ids
}

func listSortedKeys[V any](records map[uint64]V) []uint64 {
	if len(records) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(records))
}
