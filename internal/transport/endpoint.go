// Package transport carries checksummed frames between the processes of a cluster, over TCP or
// mutual TLS. Each Service has its own connections, so that control traffic never waits behind
// data. Mesh adds non-blocking, connectionless sends between nodes.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/certificates"
	"syncset/internal/core/cluster"
	"syncset/internal/resources"
)

const (
	// connectTimeout is below TCP's first SYN retransmission, so that a healed partition is noticed
	// by a new dial instead of after a backoff.
	connectTimeout   = 500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// warningInterval limits the log output of a misconfigured peer that keeps redialing.
	warningInterval = 5 * time.Second
)

// Service names the protocol that a connection carries. The values are part of the wire format.
type Service uint8

// The services.
const (
	ServiceData Service = iota + 1
	ServiceSnapshot
	ServiceControl
	ServiceRaft
	ServiceControllerPeer
	ServiceSnapshotRelay
)

// String returns the service's name.
func (s Service) String() string {
	names := [...]string{"data", "snapshot", "control", "raft", "controller-peer", "snapshot-relay"}
	if s == 0 || int(s) > len(names) {
		return fmt.Sprintf("unknown(%d)", uint8(s))
	}
	return names[s-1]
}

// hasPriority is true for the services that elections and an operator's diagnosis depend on.
func (s Service) hasPriority() bool {
	return s == ServiceRaft || s == ServiceControllerPeer
}

// Options configures an Endpoint.
type Options struct {
	// ListenAddress is a host:port, or "" for an endpoint that only dials. If it names a specific
	// IP address, outgoing connections originate from it.
	ListenAddress string
	// SourceIP, if not nil, is the origin of the connections of an endpoint that only dials.
	SourceIP net.IP
	// TLS has this process's certificate and, in RootCAs, the cluster's CA. Both sides of each
	// connection must present a certificate of that CA. Nil selects plaintext.
	TLS *tls.Config
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Endpoint accepts and dials the connections of one process. It is safe for concurrent use.
type Endpoint struct {
	listener       net.Listener
	dialer         net.Dialer
	tlsConfig      *tls.Config
	logger         *slog.Logger
	warningLimiter rate.Sometimes
	acceptLimiter  handshakeLimiter
	// Above maxConnCount only priority connections are admitted, and reservedDescriptorCount above it none.
	maxConnCount int

	mutex     sync.Mutex
	clusterID string
	// minWireVersion only rises.
	minWireVersion uint16
	handlers       map[Service]func(*Conn)
	mesh           *Mesh
	conns          map[*Conn]struct{} // nil once closed
}

// Listen creates an Endpoint. Until a service has a handler, its connections are refused.
func Listen(options Options) (*Endpoint, error) {
	endpoint := &Endpoint{
		dialer:         net.Dialer{Timeout: connectTimeout},
		logger:         cmp.Or(options.Logger, slog.Default()),
		warningLimiter: rate.Sometimes{Interval: warningInterval},
		acceptLimiter:  newHandshakeLimiter(),
		maxConnCount:   max(resources.GetDescriptorLimit()-2*reservedDescriptorCount, reservedDescriptorCount),
		minWireVersion: MinWireVersion,
		handlers:       map[Service]func(*Conn){},
		conns:          map[*Conn]struct{}{},
	}
	if options.TLS != nil {
		if options.TLS.RootCAs == nil {
			return nil, errors.New("transport: Options.TLS.RootCAs must hold the cluster CA")
		}
		endpoint.tlsConfig = options.TLS
	}
	if options.ListenAddress == "" {
		endpoint.bindDialer(options.SourceIP)
		return endpoint, nil
	}
	if options.TLS != nil && slices.ContainsFunc(options.TLS.Certificates, func(own tls.Certificate) bool { return certificates.IsGateway(own.Leaf) }) {
		return nil, ErrGatewayCertificate
	}
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false) // MPTCP sockets do not support TCP_USER_TIMEOUT.
	listener, err := listenConfig.Listen(context.Background(), "tcp", options.ListenAddress)
	if err != nil {
		return nil, err
	}
	endpoint.listener = listener
	endpoint.bindDialer(listener.Addr().(*net.TCPAddr).IP)
	go endpoint.acceptConnections()
	return endpoint, nil
}

func (e *Endpoint) bindDialer(ip net.IP) {
	if ip != nil && !ip.IsUnspecified() {
		e.dialer.LocalAddr, e.dialer.Control = &net.TCPAddr{IP: ip}, deferPortSelection
	}
}

// SetClusterID makes later handshakes refuse peers that have a different, non-empty id.
func (e *Endpoint) SetClusterID(clusterID string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.clusterID = clusterID
}

// RequireClusterVersion refuses processes that do not support clusterVersion from now on, and closes their connections.
func (e *Endpoint) RequireClusterVersion(clusterVersion uint32) {
	wireVersion := uint16(MinWireVersion - cluster.PreviousVersion + clusterVersion)
	var outdated []*Conn
	e.mutex.Lock()
	if e.minWireVersion < wireVersion {
		e.minWireVersion = wireVersion
		for conn := range e.conns {
			if conn.wireVersion != 0 && conn.wireVersion < wireVersion {
				outdated = append(outdated, conn)
			}
		}
	}
	e.mutex.Unlock()
	for _, conn := range outdated {
		conn.Close()
	}
}

// Handle runs handler on a new goroutine for each accepted connection of service, and closes the
// connection when handler returns.
func (e *Endpoint) Handle(service Service, handler func(*Conn)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handlers[service] = handler
}

// GetAddress returns the bound host:port, or "" for an endpoint that only dials.
func (e *Endpoint) GetAddress() string {
	if e.listener == nil {
		return ""
	}
	return e.listener.Addr().String()
}

// Dial connects to service at address. ctx bounds only the connection setup.
func (e *Endpoint) Dial(ctx context.Context, address string, service Service) (*Conn, error) {
	tcpConn, err := e.dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, _, err := e.completeDial(ctx, tcpConn, address, e.newHandshake(service), service.hasPriority())
	return conn, err
}

// dialTCP connects from the listening IP address, unless address has only the other IP version.
func (e *Endpoint) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	tcpConn, err := e.dialer.DialContext(ctx, "tcp", address)
	if _, isAddressError := errors.AsType[*net.AddrError](err); isAddressError {
		return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	}
	return tcpConn, err
}

// Close closes the listener and all connections. It does not wait for handlers.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	conns, wasClosed := slices.Collect(maps.Keys(e.conns)), e.conns == nil
	e.conns = nil
	e.mutex.Unlock()
	var err error
	if e.listener != nil && !wasClosed {
		err = e.listener.Close()
	}
	for _, conn := range conns {
		conn.Close()
	}
	return err
}

func (e *Endpoint) newHandshake(service Service) *handshake {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	header := handshakeHeader{Magic: handshakeMagic, MinVersion: e.minWireVersion, MaxVersion: MaxWireVersion, Service: service}
	return &handshake{handshakeHeader: header, clusterID: e.clusterID}
}

// buildTLSConfig returns the configuration of one connection, with the latest certificates.
func (e *Endpoint) buildTLSConfig() *tls.Config {
	config := certificates.GetCurrent(e.tlsConfig).Clone()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, config.RootCAs
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true // Each record costs a system call.
	config.GetConfigForClient = e.admitHandshake
	return config
}

// addConn takes ownership of tcpConn and starts its handshake timeout. dialedAddress is "" for an
// accepted connection.
func (e *Endpoint) addConn(tcpConn net.Conn, dialedAddress string, hasPriority bool) (*Conn, error) {
	conn := &Conn{endpoint: e, socket: &socket{Conn: tcpConn, connectTime: time.Now()}}
	switch {
	case e.tlsConfig == nil:
		conn.stream = conn.socket
	case dialedAddress == "":
		conn.stream = tls.Server(conn.socket, e.buildTLSConfig())
	default:
		config := e.buildTLSConfig()
		config.ServerName, _, _ = net.SplitHostPort(dialedAddress) // The dial has validated the address.
		if hasPriority {
			config.NextProtos = []string{priorityProtocol}
		}
		conn.stream = tls.Client(conn.socket, config)
	}
	conn.reader = bufio.NewReaderSize(conn.stream, readBufferSize)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.conns == nil {
		tcpConn.Close()
		return nil, net.ErrClosed
	}
	e.conns[conn] = struct{}{}
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // It fails only on a closed connection.
	return conn, nil
}

func (e *Endpoint) removeConn(conn *Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.conns, conn)
}

// countExcessConns returns the number of connections minus their limit.
func (e *Endpoint) countExcessConns() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.mesh != nil { // A node leaves half of its descriptors to clients and a quarter to files.
		return len(e.conns) - e.maxConnCount/4
	}
	return len(e.conns) - e.maxConnCount
}

// completeDial takes ownership of tcpConn, which is connected to address, and runs the handshakes.
func (e *Endpoint) completeDial(ctx context.Context, tcpConn net.Conn, address string, local *handshake, hasPriority bool) (*Conn, *handshake, error) {
	conn, err := e.addConn(tcpConn, address, hasPriority)
	if err != nil {
		return nil, nil, err
	}
	stopCancellation := context.AfterFunc(ctx, func() { conn.Close() })
	remote, err := conn.exchangeHandshakes(local)
	if !stopCancellation() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return conn, remote, nil
}

func (c *Conn) exchangeHandshakes(local *handshake) (*handshake, error) {
	if err := c.WriteFrame(local.encodePayload()); err != nil {
		return nil, err
	}
	remote, err := c.readHandshake()
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("peer closed the connection (it is stopping, or only one side uses TLS): %w", err)
	}
	if err != nil {
		return nil, err
	}
	if c.HasGatewayCertificate() {
		return nil, ErrGatewayCertificate
	}
	if err := c.negotiateVersion(local, remote); err != nil {
		return nil, err
	}
	return remote, c.SetDeadline(time.Time{})
}

func (e *Endpoint) acceptConnections() {
	for {
		conn, err := e.acceptConnection()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			e.logWarning("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go func() {
			err := e.serveConnection(conn)
			if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, ErrServiceUnavailable) {
				e.logWarning("refused a connection", "remote_address", conn.GetRemoteAddress(), "error", err)
			}
		}()
	}
}

func (e *Endpoint) acceptConnection() (*Conn, error) {
	if e.countExcessConns() >= reservedDescriptorCount {
		return nil, errTooManyConnections
	}
	tcpConn, err := e.listener.Accept()
	if err != nil {
		return nil, err
	}
	return e.addConn(tcpConn, "", false)
}

// admitHandshake runs after a ClientHello is read and before any public-key operation.
func (e *Endpoint) admitHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	switch accepted := hello.Conn.(*socket); {
	case slices.Contains(hello.SupportedProtos, priorityProtocol):
	case e.countExcessConns() > 0:
		err = errTooManyConnections
	default:
		accepted.releasePermit, err = e.acceptLimiter.acquirePermit(hello.Context(), accepted.connectTime)
	}
	return nil, err
}

func (e *Endpoint) serveConnection(conn *Conn) error {
	defer conn.Close()
	remote, err := conn.readHandshake()
	if conn.socket.releasePermit != nil {
		conn.socket.releasePermit()
	}
	if err != nil {
		return err
	}
	if e.tlsConfig == nil && !remote.Service.hasPriority() && e.countExcessConns() > 0 {
		return errTooManyConnections
	}
	local := e.newHandshake(remote.Service)
	e.mutex.Lock()
	handler, mesh := e.handlers[remote.Service], e.mesh
	e.mutex.Unlock()
	if remote.Service == ServiceData && mesh != nil {
		local.SenderID, local.ReceiverID = mesh.options.NodeID, remote.SenderID
		if remote.Status == statusSessionQuery {
			local.Status, local.LastDial.Session = statusRefused, mesh.session
			return conn.WriteFrame(local.encodePayload())
		}
	} else if mesh = nil; handler == nil {
		local.Status = statusServiceUnavailable
	}
	if err = conn.negotiateVersion(local, remote); conn.HasGatewayCertificate() && !remote.isAllowedForGateway() {
		err = ErrGatewayCertificate
	}
	if err != nil {
		local.Status = max(local.Status, statusRefused)
		return errors.Join(err, conn.WriteFrame(local.encodePayload()))
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if mesh != nil {
		return mesh.serveAccepted(conn, local, remote)
	}
	if err := conn.WriteFrame(local.encodePayload()); err != nil {
		return err
	}
	handler(conn)
	return nil
}

func (e *Endpoint) logWarning(message string, attributes ...any) {
	e.warningLimiter.Do(func() { e.logger.Warn(message, attributes...) })
}
