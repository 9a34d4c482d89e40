package cluster

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// Observation is a State corrected by facts that the control plane has not committed, for health
// reports. No protocol decision may use it.
type Observation struct {
	*State
	// HasLeader is false if no control-plane leader keeps State current.
	HasLeader bool
	// UnhealthyNodes holds the nodes with a full or stalled disk.
	UnhealthyNodes map[protocol.NodeID]*protocol.NodeHealth
}

// MarkNodesDown replaces o.State by a copy in which the nodes that satisfy isDown are not alive.
func (o *Observation) MarkNodesDown(isDown func(protocol.NodeID) bool) {
	o.State = new(*o.State)
	o.Nodes = maps.Clone(o.Nodes)
	for id, node := range o.Nodes {
		if node.IsAlive && isDown(id) {
			o.Nodes[id] = proto.CloneOf(node)
			o.Nodes[id].IsAlive = false
		}
	}
}

// IsShardWritable reports whether the primary and min_in_sync_copies members can store a write. A member with a full
// disk stays in sync, and makes the primary refuse writes. Without a leader every member must be up, because none can be removed.
func (o *Observation) IsShardWritable(shard *protocol.Shard) bool {
	var startedCount uint32
	for _, member := range shard.GetInSync() {
		isStarted := o.IsCopyStarted(member)
		if isStarted && o.UnhealthyNodes[member.NodeId].GetIsDiskFull() || !o.HasLeader && !o.IsNodeAlive(member.NodeId) {
			return false
		}
		if isStarted {
			startedCount++
		}
	}
	return o.IsPrimaryAvailable(shard) && !shard.IsRestoring && startedCount >= shard.MinInSyncCopies
}

// GetShardHealth is State.GetShardHealth, except that a shard that refuses writes is not green.
func (o *Observation) GetShardHealth(shard *protocol.Shard) Health {
	health := o.State.GetShardHealth(shard)
	if health == HealthGreen && !o.IsShardWritable(shard) {
		return HealthYellow
	}
	return health
}
