package linkmonitor

import (
	"slices"

	"syncset/internal/core/protocol"
)

// relayRank orders the nodes that could relay.
type relayRank uint8

const (
	rankUnusable relayRank = iota
	// rankSlow is a slow node, or one whose own frames arrive slowly. Its rate says nothing about its spare capacity.
	rankSlow
	// rankUnconnected would need a dial.
	rankUnconnected
	rankConnected
	// rankThirdRack is connected and shares a rack with neither end. Links between the same two racks
	// tend to fail together.
	rankThirdRack
)

// searchRelay probes a few relays at once. Data follows only a probe that returns, so a dead peer costs
// the other nodes nothing but probes.
func (m *Monitor) searchRelay(l *link) {
	// While handshakes are queued, further dials would prolong the silence that they are meant to end.
	silence, mayDial := m.getSilence(l), !m.effects.IsHandshakeQueued(l.peer)
	relays := []protocol.NodeID{m.chooseRelay(l, rankThirdRack), m.chooseRelay(l, rankConnected)}
	if silence >= 2*m.failureTimeout {
		relays = append(relays, m.chooseRelay(l, rankSlow))
	}
	for _, relay := range slices.Compact(relays) {
		if relay != 0 {
			m.effects.SendProbe(l.peer, relay, mayDial)
		}
	}
	if mayDial && silence >= m.failureTimeout/2 {
		m.effects.ReportUnresponsive(l.peer)
	}
}

// chooseRelay returns an arbitrary node of at least sufficientRank, or else the best one, or zero.
func (m *Monitor) chooseRelay(l *link, sufficientRank relayRank) (best protocol.NodeID) {
	bestRank := rankUnusable
	m.choiceCount++
	// A multiplicative hash spreads the choices of all nodes over the relays.
	start := (m.nodeID + m.choiceCount) * 0x9e3779b97f4a7c15 >> 32
	for offset := range uint64(len(m.nodeIDs)) {
		id := m.nodeIDs[(start+offset)%uint64(len(m.nodeIDs))]
		if rank := m.rankRelay(l, m.state.Nodes[id]); rank >= sufficientRank {
			return id
		} else if rank > bestRank {
			best, bestRank = id, rank
		}
	}
	return best
}

func (m *Monitor) rankRelay(l *link, node *protocol.Node) relayRank {
	switch firstHop := m.links[node.Id]; {
	case !node.IsAlive || node.Id == m.nodeID || node.Id == l.peer || node.Id == l.relay:
		return rankUnusable
	case node.Slowness != nil:
		return rankSlow
	case firstHop == nil || !firstHop.isUsed:
		return rankUnconnected
	case !m.isWorkingDirectly(firstHop) || m.isTooSlowToRelay(firstHop, l):
		return rankUnusable
	case m.hasSlowFrames(firstHop):
		return rankSlow
	case node.Rack == m.state.Nodes[m.nodeID].GetRack() || node.Rack == m.state.Nodes[l.peer].GetRack():
		return rankConnected
	default:
		return rankThirdRack
	}
}
