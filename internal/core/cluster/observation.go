package cluster

import (
	"maps"
	"slices"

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
	// HungNodes marks the nodes whose disks have blocked writes for so long that a leader would have removed their copies if it could.
	HungNodes map[protocol.NodeID]bool
	// PrimaryReports holds the answers for the shards of ListShardsInDoubt.
	PrimaryReports map[protocol.ShardID]PrimaryReport
}

// PrimaryReport says that every member of a shard has just replied to its primary, which therefore serves reads.
type PrimaryReport struct {
	ShardID       protocol.ShardID `json:"shard_id"`
	Term          uint64           `json:"term"`
	AcceptsWrites bool             `json:"accepts_writes"`
}

// ShardService says which requests a shard serves.
type ShardService struct {
	// HasPrimary is false while the shard is being restored.
	HasPrimary, ServesReads, ServesWrites bool
	// IsReportedByPrimary means that the primary contradicts the state, which lists a working node as down.
	IsReportedByPrimary bool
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

// ClassifyShard is the one source of what the status, the health endpoints and the metrics say about a shard.
func (o *Observation) ClassifyShard(shard *protocol.Shard) ShardService {
	service := o.classifyByState(shard)
	if report, hasReport := o.PrimaryReports[shard.GetId()]; hasReport && report.Term == shard.ResolveHandoff().PrimaryTerm && !service.ServesWrites && o.isInDoubt(shard) {
		return ShardService{HasPrimary: true, ServesReads: true, ServesWrites: report.AcceptsWrites && !o.hasMemberWithDiskProblem(shard), IsReportedByPrimary: true}
	}
	return service
}

// classifyByState takes a node that is listed as down to be stopped. A working member with a full or hung disk
// stops the writes. Without a leader every member must be up, because none can be removed, and nothing else confirms a read.
func (o *Observation) classifyByState(shard *protocol.Shard) ShardService {
	if !o.IsPrimaryAvailable(shard) || shard.IsRestoring {
		return ShardService{}
	}
	if !o.HasLeader && o.isInDoubt(shard) {
		return ShardService{HasPrimary: true}
	}
	hasUnusableDisk := slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return o.IsMemberWorking(member) && (o.UnhealthyNodes[member.NodeId].GetIsDiskFull() || o.HungNodes[member.NodeId])
	})
	_, hasEnoughMembers := o.SelectRetainedMembers(shard, o.IsMemberWorking)
	return ShardService{HasPrimary: true, ServesReads: true, ServesWrites: !hasUnusableDisk && hasEnoughMembers}
}

// isInDoubt reports whether a member is on a node that is listed as down. Such a member works if its primary reaches it.
func (o *Observation) isInDoubt(shard *protocol.Shard) bool {
	return !shard.IsRestoring && slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return !o.IsNodeAlive(member.NodeId) })
}

// hasMemberWithDiskProblem is needed because such a member still replies to its primary.
func (o *Observation) hasMemberWithDiskProblem(shard *protocol.Shard) bool {
	return slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return o.UnhealthyNodes[member.NodeId].GetIsDiskFull() || o.UnhealthyNodes[member.NodeId].GetIsDiskStalled() || o.HungNodes[member.NodeId]
	})
}

// ListShardsInDoubt returns, by the node of their primary, the shards that refuse writes unless a node that is listed as down works.
func (o *Observation) ListShardsInDoubt() map[protocol.NodeID][]protocol.ShardID {
	shardIDs := map[protocol.NodeID][]protocol.ShardID{}
	for shard := range o.IterateShards {
		if o.isInDoubt(shard) && !o.classifyByState(shard).ServesWrites {
			if node := o.FindPrimaryNode(shard.ResolveHandoff()); node != nil {
				shardIDs[node.Id] = append(shardIDs[node.Id], shard.Id)
			}
		}
	}
	return shardIDs
}

// IsShardWritable abbreviates ClassifyShard.
func (o *Observation) IsShardWritable(shard *protocol.Shard) bool {
	return o.ClassifyShard(shard).ServesWrites
}

// GetShardHealth is red without a primary, and green if the shard serves writes and has all of its copies.
func (o *Observation) GetShardHealth(shard *protocol.Shard) Health {
	switch service := o.ClassifyShard(shard); {
	case !service.HasPrimary:
		return HealthRed
	case !service.ServesWrites || o.State.GetShardHealth(shard) != HealthGreen:
		return HealthYellow
	default:
		return HealthGreen
	}
}
