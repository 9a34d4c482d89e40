package simulation

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
)

// A nodeProcess implements stateexchange.Effects.

func (p *nodeProcess) CompareStates(peers []protocol.NodeID) {
	p.exchange.CompareStates(peers)
}

func (p *nodeProcess) GetState() *cluster.State {
	return p.state
}

func (p *nodeProcess) HasSession() bool {
	return p.client.isOpen
}

func (p *nodeProcess) SendStateMessage(to protocol.NodeID, message stateexchange.Message) {
	p.sendToPeer(to, message, func(receiver *nodeProcess) {
		receiver.exchange.HandleMessage(receiver.getTime(), p.disk.nodeID, message)
	})
}

func (p *nodeProcess) InstallPeerState(state *cluster.State) {
	p.world.countEvent("state fetched from a node")
	p.installState(state, p.incarnation, nil, true)
}
