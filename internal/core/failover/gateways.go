package failover

import (
	"time"

	"syncset/internal/core/protocol"
)

// HandleGatewayMessage accepts a barrier and reports of silent nodes from a gateway's session. The Leader keeps
// nothing about a gateway, so no decision can wait for one.
func (l *Leader) HandleGatewayMessage(now time.Duration, gateway *protocol.Node, health *protocol.NodeHealth, message *protocol.NodeMessage) {
	l.advanceClock(now)
	l.handleForwarderMessage(&nodeMonitor{record: gateway, health: health}, message)
}

// handleForwarderMessage processes the parts of message that need no copy on the sender.
func (l *Leader) handleForwarderMessage(sender *nodeMonitor, message *protocol.NodeMessage) {
	l.detector.recordSuspicions(sender, message.GetSuspicions())
	for _, id := range message.GetUnresponsiveNodeIds() {
		if monitor := l.monitors[id]; monitor != nil {
			monitor.needsMemberCheck = true
			sender.isolation.recordUnresponsiveReport(l.now, id)
		}
	}
	if message.GetBarrierId() != 0 {
		l.quorum.queueBarrier(sender.record.Id, message.BarrierId)
	}
}
