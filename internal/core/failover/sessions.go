package failover

import (
	"time"

	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// HandleSessionOpened reports a new session of the node. Call it after HandleState has delivered the
// registration that gave the node this incarnation.
func (l *Leader) HandleSessionOpened(now time.Duration, node protocol.NodeID, incarnation uint64) {
	l.advanceClock(now)
	l.detector.HandleSessionOpened(node, incarnation)
}

// HandleSessionClosed reports the end of the node's current session.
func (l *Leader) HandleSessionClosed(now time.Duration, node protocol.NodeID) {
	l.advanceClock(now)
	l.detector.HandleSessionClosed(node)
	l.proposals.hastenStamp(node)
}

// SetTransferPending reports whether the leadership is about to pass to a controller that more nodes reach.
func (l *Leader) SetTransferPending(now time.Duration, isPending bool) {
	l.advanceClock(now)
	l.detector.SetTransferPending(isPending)
}

// SetSearchingNodeCount reports the highest number of nodes that ask another voter for a leader, but not this one.
func (l *Leader) SetSearchingNodeCount(now time.Duration, nodeCount int) {
	l.advanceClock(now)
	l.detector.SetSearchingNodeCount(nodeCount)
}

// HandleHeartbeat accepts a heartbeat from the node's current session. health may be nil.
func (l *Leader) HandleHeartbeat(now time.Duration, node protocol.NodeID, health *protocol.NodeHealth) {
	l.advanceClock(now)
	l.detector.HandleHeartbeat(node, health)
	l.proposals.queueStamp(node, health.GetStamp())
	l.sendPeerStamps(node)
}

// HandleStateVersion follows HandleHeartbeat with the state version that the node has applied, or zero if it has no state.
func (l *Leader) HandleStateVersion(node protocol.NodeID, version uint64) {
	l.detector.HandleStateVersion(node, version)
}

// HandleGatewayMessage accepts a barrier and reports of silent nodes from a gateway's session. The Leader keeps
// nothing about a gateway, so no decision can wait for one.
func (l *Leader) HandleGatewayMessage(now time.Duration, gateway *protocol.Node, health *protocol.NodeHealth, message *protocol.NodeMessage) {
	l.advanceClock(now)
	l.handleForwarderMessage(&detector.NodeMonitor{Record: gateway, Health: health}, message)
}

// handleForwarderMessage processes the parts of message that need no copy on the sender.
func (l *Leader) handleForwarderMessage(sender *detector.NodeMonitor, message *protocol.NodeMessage) {
	l.detector.HandleReports(sender, message)
	if message.GetBarrierId() != 0 {
		l.quorum.queueBarrier(sender.Record.Id, message.BarrierId)
	}
}
