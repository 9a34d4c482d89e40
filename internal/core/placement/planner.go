// Package placement decides which nodes hold each shard's copies and which copy leads: at creation,
// after failures, and to balance load. It is pure, and keeps no state that a new control-plane
// leader cannot do without.
package placement

import (
	"iter"
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Options configures a Planner.
type Options struct {
	// PeersPerNode is the number of other nodes with which a node shares the three-copy shards of
	// new indices, rounded up to a multiple of 4. Zero means no limit, which rebuilds a lost node
	// from more sources but sends smaller replication batches. See journal/placement.md.
	PeersPerNode int
	// MaxRecoveriesPerNode limits the copies that a node receives at once, and those that it sends.
	MaxRecoveriesPerNode int
}

// NodeCondition is the failure detector's current view of a node.
type NodeCondition struct {
	// IsUp is the detected liveness, which may not be committed yet.
	IsUp bool
	// IsHealthy means that the node is up and can store more data.
	IsHealthy bool
	// AcceptsPrimaries is false while the node is unhealthy or has failed recently.
	AcceptsPrimaries bool
	// HasFailedRecently means that the node gets no primaries even from a node above the primary limit.
	HasFailedRecently bool
	// IsSlow means that the node gets a new copy only if no other node can.
	IsSlow bool
	// ShedLevel, up to MaxShedLevel, lowers the node's share of the primaries.
	ShedLevel uint8
	// NeedsRebuild means that the node has been unhealthy or slow for the rebuild delay, or was replaced.
	NeedsRebuild bool
	// MayCatchUp means that the node's process runs, reaches its peers and has disk space, and that it does not need a rebuild yet.
	MayCatchUp bool
	// IsDiskFull means that each shard with a member on the node refuses writes.
	IsDiskFull bool
}

// Plan holds at most one step per shard. The Planner counts the steps as done, so the caller
// calls RefreshShard for each one that ends without a change to the shard.
type Plan struct {
	Placements []*protocol.Placement
}

// Work limits of one BuildPlan call, which keep it short enough not to delay a failover.
const (
	maxInitialShardsPerPlan = 1000
	maxRepairChecksPerPlan  = 1000
	maxBalanceChecksPerPlan = 1000
	maxBalanceStepsPerPlan  = 128
)

// Planner tracks each node's load incrementally. It does no work while nothing changes.
type Planner struct {
	options Options
	state   *cluster.State

	nodes map[protocol.NodeID]*nodeEntry
	// nodeList is in order of first appearance. slotCount includes deleted nodes.
	nodeList  []*nodeEntry
	slotCount int
	shards    map[protocol.ShardID]*shardEntry
	// unsettledShards holds every shard for which isSettled is false.
	unsettledShards map[protocol.ShardID]bool
	// rackCount counts the racks that have a node, up or not, that is neither draining nor replaced.
	rackCount int
	// lostRacks caches the result of getLostRacks, and is nil after a change of the nodes.
	lostRacks map[string]bool
	limits    utilizationLimits
	// totalTraffic sums that of all shards.
	totalTraffic  shardTraffic
	trafficLimits trafficLimits
	// maxPrimaryFraction is the primary limit as a fraction of all primaries.
	maxPrimaryFraction float64
	// toleratedPrimaryFraction is the share of the primaries by which the nodes may differ while one sheds.
	toleratedPrimaryFraction float64
	hasSheddingNode          bool
	// expectsDiskReports bounds the wait of awaitsDiskReports.
	expectsDiskReports bool
	// hasInheritedShards means that an earlier leader has placed some shards.
	hasInheritedShards bool

	// A change requests a new pass, which starts when the queue of the current pass is empty.
	repairQueue, balanceQueue         []protocol.ShardID
	needsRepairPass, needsBalancePass bool
	// A direct balancing pass moves primaries only from above the mean to below it. Only if nothing
	// has changed by its end does a second pass try the moves that may need a further one.
	isDirectPass bool
}

// NewPlanner returns a Planner for state. Every node is down until SetNodeCondition says otherwise.
func NewPlanner(options Options, state *cluster.State) *Planner {
	p := &Planner{
		options:         options,
		nodes:           map[protocol.NodeID]*nodeEntry{},
		shards:          map[protocol.ShardID]*shardEntry{},
		unsettledShards: map[protocol.ShardID]bool{},
	}
	p.UpdateState(state, state.BuildSnapshot())
	p.hasInheritedShards = len(p.shards) > 0
	p.updateUtilizationLimits()
	p.updateTrafficLimits()
	return p
}

// UpdateState installs the state that delta produced.
func (p *Planner) UpdateState(state *cluster.State, delta *protocol.StateDelta) {
	p.state = state
	for _, record := range delta.Nodes {
		if p.nodes[record.Id] == nil {
			p.nodes[record.Id] = &nodeEntry{slot: p.slotCount, shards: map[protocol.ShardID]bool{}}
			p.nodeList = append(p.nodeList, p.nodes[record.Id])
			p.slotCount++
		}
		node := p.nodes[record.Id]
		if node.record.GetIncarnation() != record.Incarnation {
			node.unindexedCopies = nil
		}
		node.record = record
	}
	for _, id := range delta.DeletedNodeIds {
		p.nodeList = slices.DeleteFunc(p.nodeList, func(node *nodeEntry) bool { return node.record.Id == id })
		delete(p.nodes, id)
	}
	for _, index := range delta.Indices {
		if index.Deletion == nil && p.shards[index.FirstShardId] == nil {
			loads := &indexLoads{}
			for number := range uint64(index.Settings.GetShardCount()) {
				p.shards[index.FirstShardId+number] = &shardEntry{id: index.FirstShardId + number, index: loads}
			}
		}
		if entry := p.shards[index.FirstShardId]; entry != nil {
			entry.index.hasSecondaryIndexes = index.Settings.GetOtherSettings()[protocol.IndexedFieldsSetting] != ""
		}
	}
	for _, id := range delta.DeletedShardIds {
		p.RefreshShard(id)
	}
	for _, shard := range delta.Shards {
		p.RefreshShard(shard.Id)
	}
	for _, record := range delta.Nodes {
		p.refreshNode(p.nodes[record.Id])
	}
	if len(delta.Nodes)+len(delta.DeletedNodeIds) > 0 {
		p.rackCount, p.lostRacks = state.CountRacks(), nil
		p.updatePrimaryLimit()
		p.requestPasses()
	}
}

func (p *Planner) requestPasses() {
	p.needsRepairPass, p.needsBalancePass = true, true
}

// SetNodeCondition updates the view of a node that exists in the state.
func (p *Planner) SetNodeCondition(id protocol.NodeID, condition NodeCondition) {
	if node := p.nodes[id]; node.condition != condition {
		if node.condition.IsUp && !condition.IsUp {
			node.unindexedCopies = nil // The node may miss the addition of a secondary index.
		}
		node.condition, p.lostRacks = condition, nil
		p.updatePrimaryLimit()
		p.refreshNode(node)
	}
}

func (p *Planner) refreshNode(node *nodeEntry) {
	for _, id := range slices.Collect(maps.Keys(node.shards)) {
		p.RefreshShard(id)
	}
	p.requestPasses()
}

// RefreshShard recounts the shard from the state, which discards any planned step.
func (p *Planner) RefreshShard(id protocol.ShardID) {
	shard, entry := p.state.GetShard(id), p.shards[id]
	if entry == nil {
		return
	}
	p.requestPasses()
	if len(shard.GetInSync())+len(shard.GetRecovering()) <= int(shard.GetTargetCopyCount()) {
		entry.moveSource = nil
	}
	p.countShard(id, shard)
	if shard == nil {
		p.setShardTraffic(entry, shardTraffic{})
		delete(p.shards, id)
	}
	if shard == nil || p.isSettled(shard) {
		entry.releaseReservation()
		entry.nextSender = nil // The shard has no receiver.
		delete(p.unsettledShards, id)
	} else {
		p.unsettledShards[id] = true
	}
}

// isSettled reports whether the shard has exactly its target number of copies, all of them started
// and on nodes that keep them.
func (p *Planner) isSettled(shard *protocol.Shard) bool {
	if len(shard.InSync) != int(shard.TargetCopyCount) || len(shard.Recovering) > 0 {
		return false
	}
	for _, member := range shard.InSync {
		if node := p.nodes[member.NodeId]; !p.state.IsCopyStarted(member) || !node.condition.IsUp || node.record.IsDraining || node.condition.IsDiskFull {
			return false
		}
	}
	return true
}

// ListShardsOnNode returns, in order, the shards that list a copy on the node.
func (p *Planner) ListShardsOnNode(id protocol.NodeID) []protocol.ShardID {
	return slices.Sorted(p.IterateShardsOnNode(id))
}

// IterateShardsOnNode is ListShardsOnNode in an unspecified order.
func (p *Planner) IterateShardsOnNode(id protocol.NodeID) iter.Seq[protocol.ShardID] {
	return maps.Keys(p.nodes[id].shards)
}

// ListUnsettledShards returns, in order, the shards that are degraded or have a copy to move.
func (p *Planner) ListUnsettledShards() []protocol.ShardID {
	return slices.Sorted(maps.Keys(p.unsettledShards))
}

// BuildPlan returns the next steps. It skips the shards for which isBusy is true; they are
// considered again after their next change or RefreshShard. Steps that only improve the balance
// need allowsBalancing.
func (p *Planner) BuildPlan(isBusy func(protocol.ShardID) bool, allowsBalancing bool) Plan {
	var plan Plan
	if p.needsRepairPass || p.needsBalancePass {
		p.updateUtilizationLimits()
		p.updateTrafficLimits()
	}
	p.planRepairs(&plan, isBusy)
	if allowsBalancing && len(p.repairQueue)+len(plan.Placements) == 0 {
		p.planBalancing(&plan, isBusy)
	}
	return plan
}
