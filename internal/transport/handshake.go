package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// The range of wire versions that this release supports. Each cluster version has one, and MinWireVersion is that of
// cluster.PreviousVersion.
const (
	MinWireVersion = 7
	MaxWireVersion = 8
)

const (
	handshakeMagic   = 0x53594E43 // "SYNC"
	maxHandshakeSize = 1024
)

// Reasons for a failed handshake.
var (
	ErrMalformedHandshake = errors.New("peer does not use the syncset transport protocol")
	ErrUnsupportedVersion = errors.New("no common wire version")
	ErrClusterMismatch    = errors.New("peer belongs to another cluster")
	ErrServiceUnavailable = errors.New("peer does not offer the service")
	ErrNodeMismatch       = errors.New("another node listens at the address")

	errUnregisteredPeer = errors.New("peer is not the registered process of its node, and may run on a copied data directory")
	errDialSuperseded   = errors.New("another connection between the two nodes takes precedence")
)

// handshakeStatus is the acceptor's verdict.
type handshakeStatus uint8

const (
	statusAccepted handshakeStatus = iota
	statusRefused
	statusServiceUnavailable
	statusDialSuperseded
	// statusSessionQuery is set by a dialer that needs only the acceptor's handshake. Every release refuses the connection.
	statusSessionQuery
)

// handshakeHeader is the fixed-size part of a handshake. Its layout is the same in all wire versions.
type handshakeHeader struct {
	Magic      uint32
	MinVersion uint16
	MaxVersion uint16
	Service    Service
	Status     handshakeStatus
	// The remaining fields are zero except on ServiceData.
	SenderID   protocol.NodeID
	ReceiverID protocol.NodeID
	LastDial   dialID
}

// dialID orders the dials of one Mesh.
type dialID struct {
	// Session is chosen at random for each Mesh.
	Session uint64
	Number  uint64
}

// handshake is the first frame in each direction. Both sides run checkCompatibility on the same
// pair, so both can report why the connection was refused.
type handshake struct {
	handshakeHeader
	clusterID string
}

func (h *handshake) encodePayload() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, &h.handshakeHeader) // A fixed-size struct cannot fail.
	return append(encoded, h.clusterID...)
}

func decodeHandshake(encoded []byte) (*handshake, error) {
	var decoded handshake
	headerSize, err := binary.Decode(encoded, binary.BigEndian, &decoded.handshakeHeader)
	if err != nil || decoded.Magic != handshakeMagic {
		return nil, ErrMalformedHandshake
	}
	decoded.clusterID = string(encoded[headerSize:])
	return &decoded, nil
}

// checkCompatibility returns the highest common wire version, or why the two sides must not connect.
func checkCompatibility(local, remote *handshake) (uint16, error) {
	version := min(local.MaxVersion, remote.MaxVersion)
	if version < MinWireVersion {
		return 0, fmt.Errorf("%w: the peer runs a release before 0.5.0; %s", ErrUnsupportedVersion, cluster.ConversionAdvice)
	}
	if version < max(local.MinVersion, remote.MinVersion) {
		return 0, fmt.Errorf("%w: this process supports %d to %d, the peer %d to %d",
			ErrUnsupportedVersion, local.MinVersion, local.MaxVersion, remote.MinVersion, remote.MaxVersion)
	}
	if local.clusterID != "" && remote.clusterID != "" && local.clusterID != remote.clusterID {
		return 0, fmt.Errorf("%w: cluster_id=%q, expected %q", ErrClusterMismatch, remote.clusterID, local.clusterID)
	}
	if local.Status == statusServiceUnavailable || remote.Status == statusServiceUnavailable {
		return 0, fmt.Errorf("%w: service=%s", ErrServiceUnavailable, remote.Service)
	}
	if local.ReceiverID != remote.SenderID || remote.ReceiverID != local.SenderID {
		return 0, fmt.Errorf("%w: node_id=%d expects %d, node_id=%d expects %d",
			ErrNodeMismatch, local.SenderID, local.ReceiverID, remote.SenderID, remote.ReceiverID)
	}
	switch remote.Status {
	case statusAccepted:
		return version, nil
	case statusDialSuperseded:
		return 0, errDialSuperseded
	default:
		return 0, fmt.Errorf("peer refused the connection: status=%d", remote.Status)
	}
}

// negotiateVersion also applies a RequireClusterVersion call that was made during the handshake.
func (c *Conn) negotiateVersion(local, remote *handshake) (err error) {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	local.MinVersion, c.peerClusterID = max(local.MinVersion, c.endpoint.minWireVersion), remote.clusterID
	c.wireVersion, err = checkCompatibility(local, remote)
	return err
}

func (c *Conn) readHandshake() (*handshake, error) {
	encoded, err := readFrame(c.reader, maxHandshakeSize)
	if errors.Is(err, ErrFrameTooLarge) || errors.Is(err, ErrChecksumMismatch) {
		return nil, fmt.Errorf("%w, or only one side uses TLS", ErrMalformedHandshake)
	}
	if err != nil {
		return nil, err
	}
	return decodeHandshake(encoded)
}

// HasSessionAt reports whether the Mesh that listens at address has sessionID. It replaces no connection.
func (e *Endpoint) HasSessionAt(ctx context.Context, address string, sessionID uint64) bool {
	remote, err := e.queryHandshake(ctx, address)
	return err == nil && remote.LastDial.Session == sessionID
}

// HasNodeAt reports whether the Mesh that listens at address has the node id. It replaces no connection.
func (e *Endpoint) HasNodeAt(ctx context.Context, address string, id protocol.NodeID) bool {
	remote, err := e.queryHandshake(ctx, address)
	return err == nil && remote.SenderID == id
}

func (e *Endpoint) queryHandshake(ctx context.Context, address string) (*handshake, error) {
	tcpConn, err := e.dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, err := e.addConn(tcpConn, address, false)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	local := e.newHandshake(ServiceData)
	local.Status = statusSessionQuery
	if err := conn.WriteFrame(local.encodePayload()); err != nil {
		return nil, err
	}
	return conn.readHandshake()
}
