package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"slices"

	"syncset/internal/certificates"
	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
)

// ErrGatewayCertificate means that the certificate of a gateway was used for something else.
var ErrGatewayCertificate = errors.New("a gateway's certificate cannot be used by a node, a controller or an operator command")

// HasGatewayCertificate reports whether the peer has authenticated as a gateway. The handlers of ServiceControl
// and ServiceControllerPeer must then restrict it.
func (c *Conn) HasGatewayCertificate() bool {
	return certificates.IsGateway(c.getPeerCertificate())
}

// GetGrants returns what the peer's certificate allows.
func (c *Conn) GetGrants() access.Grants {
	return certificates.GetGrants(c.getPeerCertificate())
}

// getPeerCertificate returns nil without TLS.
func (c *Conn) getPeerCertificate() *x509.Certificate {
	if stream, isSecure := c.stream.(*tls.Conn); isSecure {
		return stream.ConnectionState().PeerCertificates[0]
	}
	return nil
}

// GetGrants returns the grants of the gateway's connection that delivers frames, or none if all have ended.
func (m *Mesh) GetGrants(gateway protocol.NodeID) access.Grants {
	if p := m.findPeer(gateway); p != nil {
		if grants := p.grants.Load(); grants != nil {
			return *grants
		}
	}
	return access.Grants{}
}

// FindOutdatedGatewayHost returns the host of a connected gateway that does not support MaxWireVersion, or "".
func (e *Endpoint) FindOutdatedGatewayHost() (host string) {
	e.mutex.Lock()
	m, minWireVersion := e.mesh, e.minWireVersion
	e.mutex.Unlock()
	if m == nil || minWireVersion == MaxWireVersion {
		return ""
	}
	m.mutex.RLock()
	peers := slices.Collect(maps.Values(m.peers))
	m.mutex.RUnlock()
	for _, p := range peers {
		if !protocol.IsGateway(p.id) {
			continue
		}
		p.mutex.Lock()
		conn := p.conn
		p.mutex.Unlock()
		if conn != nil && conn.wireVersion < MaxWireVersion {
			host, _, _ = net.SplitHostPort(conn.GetRemoteAddress()) // A TCP address has a port.
			break
		}
	}
	return host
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
// A closed connection that still delivers frames needs the grants, and calls this again when it ends.
func (m *Mesh) forgetGateway(p *peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.callbacksDone != nil {
		select {
		case <-p.callbacksDone:
		default:
			return
		}
	}
	if p.conn == nil && !p.isForgotten {
		p.isForgotten = true
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.peers, p.id)
	}
}
