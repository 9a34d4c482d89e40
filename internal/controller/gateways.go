package controller

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

// A gateway exists only as a session in leadership.gateways. It gets the same deltas as a node, after the nodes,
// and no decision waits for it. See journal/gateway.md.

const (
	// gatewayListingTimeout is how long status reports list a silent gateway.
	gatewayListingTimeout = 3 * wire.GatewayHeartbeatInterval
	maxGatewayNameSize    = 255
	maxGatewayReportSize  = 1024
)

// admitGateway commits one entry for a gateway's first session, and none for later ones. An incarnation is
// resumed only together with a state, for which admitNode has checked that this leader's history has it.
func (s *session) admitGateway(hello *wire.Hello) (*wire.Welcome, error) {
	switch {
	case len(hello.Node.Name) > maxGatewayNameSize:
		return &wire.Welcome{Refusal: fmt.Sprintf("--name has %d bytes, expected at most %d", len(hello.Node.Name), maxGatewayNameSize)}, nil
	case hello.Incarnation != 0 && hello.NewestVersion != 0:
		return &wire.Welcome{Incarnation: hello.Incarnation}, nil
	}
	return s.registerNode(&protocol.Node{Id: hello.Node.Id, Name: hello.Node.Name, RegistrationId: hello.Node.RegistrationId})
}

// openGatewaySession returns the function that ends the session.
func (s *session) openGatewaySession(hello *wire.Hello) (closeSession func()) {
	l := s.leadership
	// The gateway chooses its name, which must not pass for a rack in its reports of silent nodes.
	s.gateway = &protocol.Node{Id: s.nodeID, Name: hello.Node.Name, Rack: "gateway/" + hello.Node.Name, MaxClusterVersion: hello.Node.MaxClusterVersion}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.gateways[s.nodeID]; previous != nil {
		previous.connection.closeConnection()
	}
	l.gateways[s.nodeID] = s
	s.recordGatewayHeartbeat(hello.Health)
	s.connection.setSession(s)
	return func() {
		s.connection.setSession(nil)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.gateways[s.nodeID] == s {
			delete(l.gateways, s.nodeID)
		}
	}
}

// handleGatewayFrame requires leadership.mutex.
func (s *session) handleGatewayFrame(frame *wire.NodeFrame) {
	if l := s.leadership; frame.Message != nil {
		l.machine.HandleGatewayMessage(time.Since(l.startTime), s.gateway, s.health, frame.Message)
		sendSignal(l.hasInput)
	} else {
		s.recordGatewayHeartbeat(frame.Health)
	}
}

func (s *session) recordGatewayHeartbeat(health *protocol.NodeHealth) {
	if s.frameTime = time.Since(s.leadership.startTime); len(health.GetGatewayReport()) <= maxGatewayReportSize {
		s.health = health
	}
}

// executeAdmin refuses a gateway's request for what only the certificate of a node may do.
func (s *session) executeAdmin(request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if s.gateway != nil && !request.IsAllowedForGateway() {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "a gateway changes only indices, templates and settings; send this request to a node")
	}
	return s.leadership.executeAdmin(s.ctx, request)
}

// listGateways requires l.mutex.
func (l *leadership) listGateways() (gateways []*protocol.GatewayInfo) {
	for _, s := range l.gateways {
		if time.Since(l.startTime)-s.frameTime < gatewayListingTimeout {
			host, _, _ := net.SplitHostPort(s.connection.conn.GetRemoteAddress()) // A TCP address has a port.
			gateways = append(gateways, &protocol.GatewayInfo{Name: s.gateway.Name, Host: host, Report: s.health.GetGatewayReport(), MaxClusterVersion: s.gateway.MaxClusterVersion})
		}
	}
	slices.SortFunc(gateways, func(a, b *protocol.GatewayInfo) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Host, b.Host))
	})
	return gateways
}
