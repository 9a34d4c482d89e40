package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// peerAdmissionTimeout is below the timeout of the dialer's handshake.
const peerAdmissionTimeout = 2 * time.Second

// originalCheckTimeout delays the start of a node that cannot reach its own advertised address.
const originalCheckTimeout = time.Second

// admitPeer implements transport.MeshOptions.AdmitPeer. A process on a copied data directory has the same cluster id
// and node id as the original, but is neither registered with this node's control plane nor at the registered address.
func (n *Node) admitPeer(id protocol.NodeID, sessionID uint64) bool {
	isRegistered := func(state *cluster.State) bool {
		record := state.Nodes[id]
		return record != nil && (record.MeshSessionId == sessionID || record.MeshSessionId == 0)
	}
	state := cmp.Or(n.GetState(), n.initialState, &cluster.State{})
	if protocol.IsGateway(id) || isRegistered(state) {
		return true
	}
	// The peer's registration may be on its way. If either node has no leader it does not arrive, so the address decides.
	ctx, cancel := context.WithTimeout(n.tasks.ctx, peerAdmissionTimeout)
	defer cancel()
	results := make(chan bool, 2)
	go func() { results <- n.waitForState(ctx, isRegistered) }()
	go func() { results <- n.endpoint.HasSessionAt(ctx, state.Nodes[id].GetTransportAddress(), sessionID) }()
	if <-results {
		return true
	}
	return <-results
}

// newAddressResolver returns a transport.MeshOptions.ResolveAddress that keeps the gateway of a cloned cluster from
// dialing the original's nodes, which admit every gateway.
func (n *Node) newAddressResolver(unconfirmed *client.UnconfirmedNodes) func(protocol.NodeID) string {
	return func(id protocol.NodeID) string {
		if state := n.GetState(); state == nil || unconfirmed.HasIncarnation(state.Nodes[id].GetIncarnation()) {
			return ""
		}
		return n.resolveAddress(id) // It reads the state again, since a confirmation can follow a new address.
	}
}

// HasOnlyUnconfirmedNodes implements service.Backend. One confirmed node suffices, because it can relay.
func (n *Node) HasOnlyUnconfirmedNodes() bool {
	state := n.GetState()
	if state == nil {
		return false
	}
	for _, record := range state.Nodes {
		if !n.unconfirmedNodes.HasIncarnation(record.Incarnation) {
			return false
		}
	}
	return len(state.Nodes) > 0
}

// checkForOriginal must run before endpoint has a Mesh. If a node has moved together with its DNS name, a leftover
// of its directory advertises the registered address, so the control plane would take it for a restart.
func checkForOriginal(endpoint *transport.Endpoint, advertisedAddress string, id protocol.NodeID) error {
	ctx, cancel := context.WithTimeout(context.Background(), originalCheckTimeout)
	defer cancel()
	if advertisedAddress != "" && endpoint.HasNodeAt(ctx, advertisedAddress, id) {
		return fmt.Errorf("another process is running at --transport-advertise %s with the same node id, so this data directory is a copy of "+
			"its directory; start a new node with an empty one", advertisedAddress)
	}
	return nil
}
