package detector

import (
	"slices"

	"syncset/internal/core/protocol"
)

// maxSecondOpinionCount leaves an observer even if two of those asked have failed too.
const maxSecondOpinionCount = 3

// requestSecondOpinions asks nodes in other racks to ping a node that only gateways or one location suspect. A client
// that sends one request at a time makes only one process wait for a silent node, and would wait for FailureTimeout.
// It asks replication peers, which have a connection, and at most once between two of the node's heartbeats.
func (d *Detector) requestSecondOpinions(suspect *NodeMonitor) {
	evidence := &suspect.evidence
	if evidence.suspicionTimes == nil || len(evidence.suspicionTimes) >= requiredLocationCount || evidence.hasRequestedOpinions || !suspect.Status.IsUp {
		return
	}
	evidence.hasRequestedOpinions = true
	askedRacks, observerCount := []string{suspect.Record.Rack}, 0
	for _, id := range d.planner.ListShardsOnNode(suspect.Record.Id) {
		shard := d.state.GetShard(id)
		for _, member := range shard.GetInSync() {
			peer := d.monitors[member.NodeId]
			isConnected := member.Id == shard.PrimaryCopyId || shard.GetPrimary().GetNodeId() == suspect.Record.Id
			if isConnected && peer.Status.IsUp && !slices.Contains(askedRacks, peer.Record.Rack) {
				d.effects.SendToNode(member.NodeId, &protocol.ControllerMessage{SuspectedNodeId: suspect.Record.Id})
				if peer.IsConnected && !peer.Status.IsSlow {
					observerCount++
				}
				evidence.hasEnoughObservers = observerCount >= requiredLocationCount
				if askedRacks = append(askedRacks, peer.Record.Rack); len(askedRacks) > maxSecondOpinionCount {
					return
				}
			}
		}
	}
}
