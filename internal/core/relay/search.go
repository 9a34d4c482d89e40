package relay

import (
	"slices"

	"syncset/internal/core/protocol"
)

// relayRank orders the nodes that could relay.
type relayRank uint8

const (
	rankUnusable relayRank = iota
	// rankUnconnected would need a dial.
	rankUnconnected
	rankConnected
	// rankThirdRack is connected and shares a rack with neither end. Links between the same two racks
	// tend to fail together.
	rankThirdRack
)

// searchRelay probes a few relays at once. Data follows only a probe that returns, so a dead peer costs
// the other nodes nothing but probes.
func (r *Router) searchRelay(p *path) {
	// While handshakes are queued, further dials would prolong the silence that they are meant to end.
	silence, mayDial := r.getSilence(p), !r.effects.IsHandshakeQueued(p.peer)
	relays := []protocol.NodeID{r.chooseRelay(p, rankThirdRack), r.chooseRelay(p, rankConnected)}
	if silence >= 2*r.failureTimeout {
		relays = append(relays, r.chooseRelay(p, rankUnconnected))
	}
	for _, relay := range slices.Compact(relays) {
		if relay != 0 {
			r.effects.SendProbe(p.peer, relay, mayDial)
		}
	}
	if mayDial && silence >= r.failureTimeout/2 {
		r.effects.ReportUnresponsive(p.peer)
	}
}

// chooseRelay returns an arbitrary node of at least sufficientRank, or else the best one, or zero.
func (r *Router) chooseRelay(p *path, sufficientRank relayRank) (best protocol.NodeID) {
	bestRank := rankUnusable
	r.choiceCount++
	// A multiplicative hash spreads the choices of all nodes over the relays.
	start := (r.nodeID + r.choiceCount) * 0x9e3779b97f4a7c15 >> 32
	for offset := range uint64(len(r.nodeIDs)) {
		id := r.nodeIDs[(start+offset)%uint64(len(r.nodeIDs))]
		if rank := r.rankRelay(p, r.state.Nodes[id]); rank >= sufficientRank {
			return id
		} else if rank > bestRank {
			best, bestRank = id, rank
		}
	}
	return best
}

func (r *Router) rankRelay(p *path, node *protocol.Node) relayRank {
	switch firstHop := r.paths[node.Id]; {
	case !node.IsAlive || node.Id == r.nodeID || node.Id == p.peer || node.Id == p.relay:
		return rankUnusable
	case firstHop == nil:
		return rankUnconnected
	case !r.isWorkingDirectly(firstHop):
		return rankUnusable
	case node.Rack == r.state.Nodes[r.nodeID].GetRack() || node.Rack == r.state.Nodes[p.peer].GetRack():
		return rankConnected
	default:
		return rankThirdRack
	}
}
