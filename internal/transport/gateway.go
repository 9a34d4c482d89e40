package transport

import (
	"crypto/tls"
	"errors"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
)

// ErrGatewayCertificate means that the certificate of a gateway was used for something else.
var ErrGatewayCertificate = errors.New("a gateway's certificate cannot be used by a node, a controller or an operator command")

// HasGatewayCertificate reports whether the peer has authenticated as a gateway. The handlers of ServiceControl
// and ServiceControllerPeer must then restrict it.
func (c *Conn) HasGatewayCertificate() bool {
	stream, isSecure := c.stream.(*tls.Conn)
	return isSecure && certificates.IsGateway(stream.ConnectionState().PeerCertificates[0])
}

// isAllowedForGateway lets a gateway's certificate open a data connection only under a gateway's id, which
// limits its frames.
func (h *handshake) isAllowedForGateway() bool {
	return h.Service == ServiceControl || h.Service == ServiceControllerPeer || h.Service == ServiceData && protocol.IsGateway(h.SenderID)
}

// findPeer is getPeer, except that it returns nil for a gateway without a connection. Nobody dials a gateway.
func (m *Mesh) findPeer(id protocol.NodeID) *peer {
	if !protocol.IsGateway(id) {
		return m.getPeer(id)
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.peers[id]
}

// forgetGateway drops the record of a gateway that has no connection, since its id ends with its process.
func (m *Mesh) forgetGateway(p *peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn == nil && !p.isForgotten {
		p.isForgotten = true
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.peers, p.id)
	}
}
