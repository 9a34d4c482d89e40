package linkmonitor

import (
	"syncset/internal/core/protocol"
)

// SilenceReportInterval is the time between the reports of a node that has silent peers.
const SilenceReportInterval = pingDelay

// reportSilentPeers names the live peers that answer on no path. A peer with a stalled disk or a blocked event loop
// answers pings, and a saturated link delivers late replies, so neither is named. See journal/false-isolation.md.
func (m *Monitor) reportSilentPeers() {
	if m.now-m.silenceReportTime < SilenceReportInterval || m.state == nil {
		return
	}
	var peers []protocol.NodeID
	for _, id := range m.nodeIDs {
		if l := m.links[id]; l != nil && m.getSilence(l) >= m.failureTimeout/2 && m.state.IsNodeAlive(id) {
			peers = append(peers, id)
		}
	}
	if peers != nil {
		m.silenceReportTime = m.now
		m.effects.SendToController(&protocol.NodeMessage{SilentNodeIds: peers})
	}
}
