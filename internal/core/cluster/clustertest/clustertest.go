// Package clustertest builds control-plane changes and checks the cluster state's invariants, for
// tests.
package clustertest

import (
	"fmt"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// BuildRegistration registers node id under the name "node<nameNumber>", in one of rackCount racks.
func BuildRegistration(id protocol.NodeID, nameNumber uint64, rackCount int, registrationID uint64) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: &protocol.Node{
		Id: id, Name: fmt.Sprintf("node%d", nameNumber), Rack: fmt.Sprintf("rack%d", nameNumber%uint64(rackCount)),
		TransportAddress: fmt.Sprintf("db%d.example:9300", nameNumber), RegistrationId: registrationID, MaxClusterVersion: cluster.LatestVersion,
	}}}
}

// BuildCluster returns a cluster with the live nodes 1 to nodeCount. Node i is in rack i % rackCount.
func BuildCluster(nodeCount, rackCount int) *cluster.State {
	return buildCluster(nodeCount, rackCount, BuildFinalization())
}

// BuildUnfinalizedCluster is BuildCluster at cluster.PreviousVersion.
func BuildUnfinalizedCluster(nodeCount, rackCount int) *cluster.State {
	return buildCluster(nodeCount, rackCount, BuildVersionChange(cluster.PreviousVersion))
}

// BuildFinalization raises the cluster version to the latest.
func BuildFinalization() *protocol.Change {
	return BuildVersionChange(cluster.LatestVersion)
}

// BuildVersionChange raises the cluster version to version.
func BuildVersionChange(version uint32) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_RaiseVersion{RaiseVersion: &protocol.VersionChange{Version: version}}}
}

// BuildVersion1Cluster is BuildCluster at cluster.Version1, which only the replay of an old Raft log has.
func BuildVersion1Cluster(nodeCount, rackCount int) *cluster.State {
	return buildCluster(nodeCount, rackCount)
}

func buildCluster(nodeCount, rackCount int, changes ...*protocol.Change) *cluster.State {
	command := &protocol.Command{Changes: append([]*protocol.Change{{Operation: &protocol.Change_CreateCluster{CreateCluster: "test"}}}, changes...)}
	for id := uint64(1); id <= uint64(nodeCount); id++ {
		command.Changes = append(command.Changes, BuildRegistration(id, id, rackCount, 1))
	}
	state, _, _ := cluster.Apply(nil, command)
	return state
}

// BuildAdminChange wraps request.
func BuildAdminChange(request *protocol.AdminRequest) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_Admin{Admin: request}}
}

func buildIndex(name string, shardCount, replicaCount uint32) *protocol.Index {
	return &protocol.Index{Name: name, Uuid: name, Settings: &protocol.IndexSettings{
		ShardCount: shardCount, ReplicaCount: replicaCount, MinInSyncCopies: min(2, replicaCount+1),
	}}
}

// BuildIndexCreation creates an index whose uuid is its name.
func BuildIndexCreation(name string, shardCount, replicaCount uint32) *protocol.Change {
	return BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: buildIndex(name, shardCount, replicaCount)},
	})
}

// BuildIndexUpdate changes the replica count of an index from BuildIndexCreation.
func BuildIndexUpdate(name string, shardCount, replicaCount uint32) *protocol.Change {
	return BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: buildIndex(name, shardCount, replicaCount)},
	})
}

// BuildIndexDeletion starts the deletion of an index from BuildIndexCreation.
func BuildIndexDeletion(name string) *protocol.Change {
	return BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: name}})
}

// BuildDrain starts or ends the draining of a node.
func BuildDrain(node protocol.NodeID, isDraining bool) *protocol.Change {
	return BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_DrainNode{DrainNode: &protocol.NodeDrain{NodeId: node, IsDraining: isDraining}},
	})
}

// BuildNodeRemoval removes a node from the cluster.
func BuildNodeRemoval(node protocol.NodeID) *protocol.Change {
	return BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveNode{RemoveNode: node}})
}

// CheckTransition returns an error if a shard in delta, which led from previous to next, violates an
// invariant.
func CheckTransition(previous, next *cluster.State, delta *protocol.StateDelta) error {
	for _, shard := range delta.GetShards() {
		old := previous.GetShard(shard.Id)
		if violation := findViolation(next, old, shard); violation != "" {
			return fmt.Errorf("%s:\nbefore: %v\nafter:  %v", violation, old, shard)
		}
	}
	return nil
}

func findViolation(state *cluster.State, old, shard *protocol.Shard) string {
	switch {
	case shard.ConfigVersion <= old.GetConfigVersion():
		return "config_version did not rise"
	case shard.PrimaryCopyId == 0 && (old.GetPrimaryCopyId() == 0 || shard.IsRestoring):
		return ""
	case len(shard.InSync) < int(shard.MinInSyncCopies):
		return "in_sync is below min_in_sync_copies"
	case !shard.UsesLogCopies() && (len(shard.BaseCopies) > 0 || slices.ContainsFunc(shard.InSync, (*protocol.Copy).GetIsLogCopy)):
		return "a log copy or a base copy has no log_start"
	case shard.GetPrimary().GetIsLogCopy():
		return "the primary is a log copy"
	case shard.GetPrimary() == nil || shard.GetPrimary().IsFailed:
		return "the primary is not a working member"
	case shard.PrimaryTerm <= old.GetPrimaryTerm() &&
		(shard.PrimaryTerm != old.PrimaryTerm || shard.PrimaryCopyId != old.PrimaryCopyId ||
			shard.PrimaryIncarnation != old.PrimaryIncarnation && (shard.PrimaryIncarnation != 0 || !old.GetPrimary().IsDamaged)):
		return "the term changed its owner"
	}
	for _, copies := range [][]*protocol.Copy{shard.InSync, shard.Recovering} {
		for index, listed := range copies {
			if state.Nodes[listed.NodeId] == nil || slices.ContainsFunc(copies[:index], func(other *protocol.Copy) bool { return other.NodeId == listed.NodeId }) {
				return "a copy's node is unknown or repeated"
			}
			if shard.FindCopy(listed.Id) != listed {
				return "a copy id is repeated"
			}
		}
	}
	return ""
}

// CountLoads returns each node's number of in-sync copies and of primaries.
func CountLoads(state *cluster.State) (copyCounts, primaryCounts map[protocol.NodeID]int) {
	copyCounts, primaryCounts = map[protocol.NodeID]int{}, map[protocol.NodeID]int{}
	for id := range state.Nodes {
		copyCounts[id], primaryCounts[id] = 0, 0
	}
	for shard := range state.IterateShards {
		for _, member := range shard.InSync {
			copyCounts[member.NodeId]++
			if member.Id == shard.PrimaryCopyId {
				primaryCounts[member.NodeId]++
			}
		}
	}
	return copyCounts, primaryCounts
}

// CountRacks returns the number of racks that hold a member of the shard.
func CountRacks(state *cluster.State, shard *protocol.Shard) int {
	racks := map[string]bool{}
	for _, member := range shard.InSync {
		racks[state.Nodes[member.NodeId].Rack] = true
	}
	return len(racks)
}

// BuildSealReply returns a member's answer to a seal at the shard's config_version.
func BuildSealReply(state *cluster.State, shard *protocol.Shard, member *protocol.Copy, lastSeqNo uint64) *protocol.SealReply {
	return &protocol.SealReply{
		ShardId: shard.Id, CopyId: member.Id, ConfigVersion: shard.ConfigVersion,
		Incarnation: state.Nodes[member.NodeId].Incarnation, LastTerm: shard.PrimaryTerm, LastSeqNo: lastSeqNo,
	}
}

// BuildShardChange returns the current primary's request to add every copy that is on a live node,
// intact, not started, and accepted by isCaughtUp.
func BuildShardChange(state *cluster.State, shard *protocol.Shard, isCaughtUp func(*protocol.Copy) bool) *protocol.ShardChange {
	change := &protocol.ShardChange{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm}
	for listed := range shard.IterateCopies {
		if state.IsNodeAlive(listed.NodeId) && !listed.IsDamaged && !state.IsCopyStarted(listed) && isCaughtUp(listed) {
			change.Additions = append(change.Additions, &protocol.Addition{CopyId: listed.Id, Incarnation: state.Nodes[listed.NodeId].Incarnation})
		}
	}
	return change
}

// IsShardFenced reports whether index is being deleted and its shard with this id can no longer serve.
func IsShardFenced(index *protocol.Index, id protocol.ShardID) bool {
	return index.GetDeletion() != nil && cluster.FindUnfencedShard(index, id) == nil
}
