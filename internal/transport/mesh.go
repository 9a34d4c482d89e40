package transport

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
)

// MeshOptions configures a Mesh. The callbacks run on the Mesh's goroutines, never inside one of its
// methods. For one peer, OnFrame and OnPeerDown never run concurrently.
type MeshOptions struct {
	NodeID protocol.NodeID
	// ResolveAddress returns a node's host:port, or "" if it is unknown. It is called for each dial.
	ResolveAddress func(protocol.NodeID) string
	// HasPriority, which may be nil, reports whether a dial to the node bypasses both sides' limits on
	// concurrent TLS handshakes.
	HasPriority func(protocol.NodeID) bool
	// AdmitPeer, which may be nil, reports whether the dialing process with sessionID is the node. It may block.
	AdmitPeer func(id protocol.NodeID, sessionID uint64) bool
	// OnFrame owns frame. It may block, which slows the sender down.
	OnFrame func(from protocol.NodeID, frame []byte)
	// OnFrameProgress, which may be nil, is called repeatedly while a frame arrives slowly.
	OnFrameProgress func(from protocol.NodeID, bytesPerSecond uint64)
	// OnPeerDown reports that a connection broke or a dial failed, so that frames in either
	// direction may have been lost. It precedes the frames of the next connection.
	OnPeerDown func(protocol.NodeID)
}

// Mesh exchanges ordered, best-effort frames with other nodes on ServiceData, over one connection
// per node pair. It is safe for concurrent use.
type Mesh struct {
	endpoint       *Endpoint
	options        MeshOptions
	session        uint64
	dialLimiter    handshakeLimiter
	connectedCount atomic.Int64
	isClosed       atomic.Bool

	mutex sync.RWMutex
	peers map[protocol.NodeID]*peer
}

// NewMesh starts accepting ServiceData connections on endpoint.
func NewMesh(endpoint *Endpoint, options MeshOptions) *Mesh {
	mesh := &Mesh{endpoint: endpoint, options: options, session: rand.Uint64(), dialLimiter: newHandshakeLimiter(), peers: map[protocol.NodeID]*peer{}}
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	endpoint.mesh = mesh
	return mesh
}

// Send sends frame to another node, and dials it if necessary. It never blocks, and the caller may
// reuse frame on return. OnPeerDown follows if the frame is lost or exceeds MaxFrameSize.
func (m *Mesh) Send(to protocol.NodeID, frame []byte) {
	if p := m.findPeer(to); p != nil {
		p.sendFrame(frame)
	}
}

// Disconnect closes the connection to the node, cancels a dial and drops unsent frames. OnPeerDown
// follows if there was a connection or a dial.
func (m *Mesh) Disconnect(id protocol.NodeID) {
	m.getPeer(id).dropConnection()
}

// IsHandshakeQueued reports whether a dial has reached the node, and may be waiting for a permit on
// either side. The node's silence then says nothing about the network path.
func (m *Mesh) IsHandshakeQueued(id protocol.NodeID) bool {
	startTime := m.getPeer(id).handshakeStartTime.Load()
	return startTime != nil && m.endpoint.tlsConfig != nil && time.Since(*startTime) < maxQueueDuration
}

// IsConnected reports whether Send would not have to dial the node.
func (m *Mesh) IsConnected(id protocol.NodeID) bool {
	p := m.findPeer(id)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conn != nil
}

// GetSessionID returns the random number that identifies this process in its handshakes.
func (m *Mesh) GetSessionID() uint64 {
	return m.session
}

// GetPeerCount returns the number of established connections.
func (m *Mesh) GetPeerCount() int {
	return int(m.connectedCount.Load())
}

// HasGatewayPeer reports whether a gateway is connected.
func (m *Mesh) HasGatewayPeer() bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.peers)), protocol.IsGateway)
}

// Close closes all connections and refuses new ones. It does not wait for running callbacks.
func (m *Mesh) Close() {
	m.isClosed.Store(true)
	m.mutex.RLock()
	peers := slices.Collect(maps.Values(m.peers))
	m.mutex.RUnlock()
	for _, peer := range peers {
		peer.dropConnection()
	}
}

func (m *Mesh) getPeer(id protocol.NodeID) *peer {
	m.mutex.RLock()
	existing := m.peers[id]
	m.mutex.RUnlock()
	if existing != nil {
		return existing
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.peers[id] == nil {
		m.peers[id] = &peer{mesh: m, id: id}
	}
	return m.peers[id]
}

// serveAccepted answers the handshake of an accepted connection and reads from it until it ends.
func (m *Mesh) serveAccepted(conn *Conn, local, remote *handshake) error {
	if m.options.AdmitPeer != nil && !m.options.AdmitPeer(remote.SenderID, remote.LastDial.Session) {
		local.Status = statusRefused
		return errors.Join(fmt.Errorf("%w: node_id=%d", errUnregisteredPeer, remote.SenderID), conn.WriteFrame(local.encodePayload()))
	}
	p := m.getPeer(remote.SenderID)
	if protocol.IsGateway(p.id) {
		defer m.forgetGateway(p)
	}
	receiveFrames, err := p.acceptConn(conn, local, remote)
	if receiveFrames != nil {
		receiveFrames()
	}
	return err
}
