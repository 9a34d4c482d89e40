package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func newMemberAndGatewayConfigs(t *testing.T) (member, gateway *tls.Config) {
	authorityDirectory, memberDirectory, gatewayDirectory, hosts := t.TempDir(), t.TempDir(), t.TempDir(), []string{"127.0.0.1"}
	requireNoError(t, certificates.CreateMemberDirectory(authorityDirectory, memberDirectory, hosts, time.Hour))
	requireNoError(t, certificates.CreateGatewayDirectory(authorityDirectory, gatewayDirectory, hosts, time.Hour))
	member, memberError := certificates.LoadMemberDirectory(memberDirectory)
	gateway, gatewayError := certificates.LoadMemberDirectory(gatewayDirectory)
	requireNoError(t, errors.Join(memberError, gatewayError))
	return member, gateway
}

func startDialingEndpoint(t *testing.T, config *tls.Config) *Endpoint {
	endpoint, err := Listen(Options{TLS: config, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

func TestGatewayCertificateOpensOnlyTheServicesOfAGateway(t *testing.T) {
	member, gateway := newMemberAndGatewayConfigs(t)
	server := startEndpoint(t, member)
	for service, isAllowed := range map[Service]bool{
		ServiceControl: true, ServiceControllerPeer: true, ServiceSnapshot: false, ServiceSnapshotRelay: false, ServiceRaft: false,
	} {
		server.Handle(service, func(*Conn) {})
		_, err := startDialingEndpoint(t, member).Dial(t.Context(), server.GetAddress(), service)
		requireNoError(t, err)
		if _, err := startDialingEndpoint(t, gateway).Dial(t.Context(), server.GetAddress(), service); (err == nil) != isAllowed {
			t.Errorf("dial of service %s returned %v, expected isAllowed=%t", service, err, isAllowed)
		}
	}
}

func TestGatewayCertificateIsRefusedForAServer(t *testing.T) {
	member, gateway := newMemberAndGatewayConfigs(t)
	if _, err := Listen(Options{ListenAddress: "127.0.0.1:0", TLS: gateway}); !errors.Is(err, ErrGatewayCertificate) {
		t.Errorf("Listen returned %v, expected %v", err, ErrGatewayCertificate)
	}
	// A reload can give a running server that certificate.
	serverConfig := member.Clone()
	serverConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return gateway, nil }
	server := startEchoEndpoint(t, serverConfig)
	if _, err := startDialingEndpoint(t, member).Dial(t.Context(), server.GetAddress(), ServiceControl); !errors.Is(err, ErrGatewayCertificate) {
		t.Errorf("Dial returned %v, expected %v", err, ErrGatewayCertificate)
	}
}

func TestGatewayCertificateJoinsTheMeshOnlyUnderAGatewayID(t *testing.T) {
	member, gateway := newMemberAndGatewayConfigs(t)
	node := startNode(t, 1, member)
	startSender := func(id protocol.NodeID) *testNode {
		sender := &testNode{frames: make(chan []byte, 1), downs: make(chan protocol.NodeID, 10)}
		sender.Mesh = NewMesh(startDialingEndpoint(t, gateway), MeshOptions{
			NodeID: id, ResolveAddress: func(protocol.NodeID) string { return node.endpoint.GetAddress() },
			OnPeerDown: func(id protocol.NodeID) { sender.downs <- id }, OnFrame: func(_ protocol.NodeID, frame []byte) { sender.frames <- frame },
		})
		sender.Send(1, []byte{byte(id)})
		return sender
	}
	startSender(2).expectPeerDown(t)

	const gatewayID = protocol.GatewayIDFlag | 3
	sender := startSender(gatewayID)
	node.expectFrame(t, []byte{3})
	node.Send(gatewayID, []byte("reply"))
	sender.expectFrame(t, []byte("reply"))

	sender.Close()
	testutil.WaitUntil(t, "the node has no record of the stopped gateway", func() bool {
		node.Send(gatewayID, []byte("late reply"))
		return node.GetQueuedSize(gatewayID) == 0 && node.findPeer(gatewayID) == nil
	})
}

func dialAsGateway(t *testing.T, node *testNode, gatewayID protocol.NodeID, wireVersion uint16) *Conn {
	client := startEndpoint(t, nil)
	local := client.newHandshake(ServiceData)
	local.SenderID, local.ReceiverID, local.MaxVersion, local.LastDial = gatewayID, node.options.NodeID, wireVersion, dialID{1, 1}
	conn, _, err := client.completeDial(t.Context(), dialTCP(t, node.endpoint), node.endpoint.GetAddress(), local, false)
	requireNoError(t, err)
	return conn
}

func TestClosedConnectionKeepsItsGrantsWhileItDeliversFrames(t *testing.T) {
	const gatewayID = protocol.GatewayIDFlag | 3
	deliveryStarted, deliveryResumed := make(chan struct{}), make(chan struct{})
	resumeDelivery := sync.OnceFunc(func() { close(deliveryResumed) })
	defer resumeDelivery()
	node := &testNode{Mesh: NewMesh(startEndpoint(t, nil), MeshOptions{
		NodeID: 1, OnPeerDown: func(protocol.NodeID) {},
		OnFrame: func(protocol.NodeID, []byte) {
			close(deliveryStarted)
			<-deliveryResumed
		},
	})}
	t.Cleanup(node.Close)
	requireNoError(t, dialAsGateway(t, node, gatewayID, MaxWireVersion).WriteFrame([]byte("frame")))
	<-deliveryStarted
	p := node.findPeer(gatewayID)
	p.dropConnection()    // As after a failed write.
	node.forgetGateway(p) // As after the failed handshake of another connection.
	if grants := node.GetGrants(gatewayID); !grants.IsAdministrator() {
		t.Errorf("grants=%q, expected all grants", grants.FormatTexts())
	}
	resumeDelivery()
	testutil.WaitUntil(t, "the node has no record of the gateway", func() bool { return node.findPeer(gatewayID) == nil })
}
