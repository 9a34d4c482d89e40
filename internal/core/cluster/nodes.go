package cluster

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// editNode replaces an existing node's record with a copy, which the caller may change.
func (e *editor) editNode(id protocol.NodeID) *protocol.Node {
	node := proto.CloneOf(e.Nodes[id])
	e.nodes.putRecord(id, node)
	return node
}

func (e *editor) registerNode(request *protocol.Node) *protocol.ChangeResult {
	if request.GetId() == 0 || request.Name == "" || request.RegistrationId == 0 {
		return refuseInvalid("registration needs id, name and registration_id, got id=%d name=%q registration_id=%d",
			request.GetId(), request.GetName(), request.GetRegistrationId())
	}
	if protocol.IsGateway(request.Id) {
		// A gateway needs only a unique origin for its requests, so it leaves no record.
		e.lastIncarnation++
		return &protocol.ChangeResult{Incarnation: e.lastIncarnation}
	}
	if e.IsNodeRemoved(request.Id) {
		return refuseInvalid("node %s was removed from the cluster; start it with an empty data directory to add it again", request.Name)
	}
	if request.MaxClusterVersion < e.RequiredVersion {
		return refuseInvalid("node %s does not support cluster version %d; upgrade it", request.Name, e.RequiredVersion)
	}
	previous := e.Nodes[request.Id]
	if previous.GetRegistrationId() == request.RegistrationId && !previous.IsReplaced {
		return &protocol.ChangeResult{Incarnation: previous.Incarnation}
	}
	if refusal := e.checkRegistrationOrder(request); refusal != nil {
		return refusal
	}
	isDraining := previous.GetIsDraining()
	if owner := e.FindNodeByName(request.Name); owner != nil && owner.Id != request.Id {
		if owner.IsAlive && owner.TransportAddress != request.TransportAddress {
			return refuseExisting("node name %s is in use by the live node at %s", request.Name, owner.TransportAddress)
		}
		owner = e.editNode(owner.Id)
		owner.IsAlive, owner.IsReplaced = false, true
		isDraining = owner.IsDraining
	}
	e.lastIncarnation++
	node := proto.CloneOf(request)
	node.Incarnation, node.IsAlive, node.IsDraining, node.IsReplaced = e.lastIncarnation, true, isDraining, false
	node.IsImpaired = false
	if !e.isReplayBefore(Version4) {
		e.judgeDirectory(node)
	}
	e.nodes.putRecord(node.Id, node)
	return &protocol.ChangeResult{Incarnation: node.Incarnation}
}

func (e *editor) setLiveness(request *protocol.Liveness) *protocol.ChangeResult {
	node := e.Nodes[request.GetNodeId()]
	if node == nil || node.IsReplaced || node.Incarnation != request.Incarnation {
		return refuseInvalid("incarnation %d of node %d is not current", request.GetIncarnation(), request.GetNodeId())
	}
	if isImpaired := request.IsImpaired && e.HasVersion(VersionTwoRacks); node.IsAlive != request.IsAlive || node.IsImpaired != isImpaired {
		node = e.editNode(node.Id)
		node.IsAlive, node.IsImpaired = request.IsAlive, isImpaired
	}
	return nil
}

func (e *editor) drainNode(request *protocol.NodeDrain) *protocol.ChangeResult {
	if e.Nodes[request.GetNodeId()] == nil {
		return refuseNotFound("node %d does not exist", request.GetNodeId())
	}
	e.editNode(request.NodeId).IsDraining = request.IsDraining
	return nil
}

func (e *editor) removeNode(id protocol.NodeID) *protocol.ChangeResult {
	node := e.Nodes[id]
	if node == nil {
		return refuseNotFound("node %d does not exist", id)
	}
	if node.IsAlive && !node.IsDraining {
		return refuseInvalid("node %s is alive; drain it before removing it", node.Name)
	}
	if refusal := e.deleteNode(node); refusal != nil {
		return refusal
	}
	e.recordRemovedNodes(id)
	return nil
}

func (e *editor) deleteReplacedNode(id protocol.NodeID) *protocol.ChangeResult {
	if !e.Nodes[id].GetIsReplaced() {
		return refuseInvalid("node %d is not a replaced node", id)
	}
	return e.deleteNode(e.Nodes[id])
}

// deleteNode deletes a node that holds no member and no base copy, together with its recovering copies.
func (e *editor) deleteNode(node *protocol.Node) *protocol.ChangeResult {
	isOnNode := func(listed *protocol.Copy) bool { return listed.NodeId == node.Id }
	var recoveringShards []*protocol.Shard
	memberCount := 0
	for shard := range e.IterateShards {
		if slices.ContainsFunc(shard.InSync, isOnNode) || slices.ContainsFunc(shard.BaseCopies, isOnNode) {
			memberCount++
		} else if slices.ContainsFunc(shard.Recovering, isOnNode) {
			recoveringShards = append(recoveringShards, shard)
		}
	}
	if memberCount > 0 {
		return refuseInvalid("node %s still holds %d in-sync copies; wait until they have moved to other nodes", node.Name, memberCount)
	}
	for _, shard := range recoveringShards {
		deleteRecoveringCopy(e.editShard(shard), node.Id)
	}
	e.nodes.deleteRecords(node.Id)
	return nil
}
