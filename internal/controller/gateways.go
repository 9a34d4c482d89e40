package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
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
	s.isGatewayUp = hello.Incarnation != 0 && time.Since(l.startTime) < gatewayReturnTime
	if previous := l.gateways[s.nodeID]; previous != nil {
		s.isGatewayUp = previous.isGatewayUp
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
			s.setGatewayUp(false)
		}
	}
}

// handleGatewayFrame requires leadership.mutex.
func (s *session) handleGatewayFrame(frame *wire.NodeFrame) {
	if l := s.leadership; frame.Message != nil {
		l.machine.HandleGatewayMessage(time.Since(l.startTime), s.gateway, s.health, frame.Message)
		channels.SendSignal(l.hasInput)
	} else {
		s.recordGatewayHeartbeat(frame.Health)
	}
}

func (s *session) recordGatewayHeartbeat(health *protocol.NodeHealth) {
	s.setGatewayUp(true)
	if s.frameTime = time.Since(s.leadership.startTime); len(health.GetGatewayReport()) <= maxGatewayReportSize {
		s.health = health
	}
}

// getEnforcedGrants returns what the peer may do.
func (s *session) getEnforcedGrants() access.Grants {
	if s.gateway == nil {
		return access.AllGrants
	}
	return s.connection.conn.GetGrants()
}

// listDeltas is stateMachine.listDeltas without the password hashes that the peer must not have.
func (s *session) listDeltas(version uint64) []*encodedDelta {
	deltas := s.leadership.controller.stateMachine.listDeltas(version)
	for i, delta := range deltas {
		if delta.data != nil {
			deltas[i] = delta.redactDelta(s.getEnforcedGrants())
		}
	}
	return deltas
}

// executeAdmin refuses a gateway's request that needs the certificate of a node, or exceeds its grants.
func (s *session) executeAdmin(request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if s.gateway == nil || request.GetGetStatus() || request.GetGetStateVersion() {
		return s.leadership.executeAdmin(s.ctx, request)
	}
	var response *protocol.AdminResponse
	allowed, err := s.authorizeRequest(request)
	if err == nil {
		response, err = s.leadership.executeAdmin(s.ctx, allowed)
	} else {
		response, err = refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "%v", err)
	}
	s.leadership.controller.logChange(s.connection.conn, request, response, "gateway", s.gateway.Name)
	return response, err
}

// authorizeRequest returns the request to execute for a gateway. With the role write it can only cause an automatic
// creation, so the controller builds that index itself, from its name alone.
func (s *session) authorizeRequest(request *protocol.AdminRequest) (*protocol.AdminRequest, error) {
	c, grants := s.leadership.controller, s.getEnforcedGrants()
	switch state, created := c.stateMachine.getState(), request.GetCreateIndex(); {
	case !request.IsAllowedForGateway():
		return nil, errors.New("a gateway changes only indices, templates and settings; send this request to a node")
	case grants.AllowsAdminRequest(state, request):
		return request, nil
	case created != nil && created.Restore == nil && grants.AllowsRole(access.RoleWrite, created.Name) && c.options.BuildAutoCreatedIndex != nil:
		index, err := c.options.BuildAutoCreatedIndex(state, created.Name)
		// With the role admin, only the aliases exceed the grants. The request may then be an explicit creation.
		isEqual := func(left, right *protocol.Alias) bool { return proto.Equal(left, right) }
		if grants.AllowsRole(access.RoleAdmin, created.Name) &&
			(!proto.Equal(index.GetSettings(), created.Settings) || !slices.EqualFunc(index.GetAliases(), created.Aliases, isEqual)) {
			err = fmt.Errorf("the aliases of index [%s] exceed the grants %q of the gateway's certificate; send the request to a node", created.Name, grants.FormatTexts())
		}
		return &protocol.AdminRequest{RequestId: request.RequestId, PrecedingStateVersion: request.PrecedingStateVersion,
			Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: index}}, err
	default:
		return nil, fmt.Errorf("the request exceeds the grants %q of the gateway's certificate; send it to a node", grants.FormatTexts())
	}
}

// logChange records a request whose sender logs no user, or is not trusted to. response is nil if the outcome is
// unknown. The line omits the request's content, which can include a password hash.
func (c *Controller) logChange(conn *transport.Conn, request *protocol.AdminRequest, response *protocol.AdminResponse, attributes ...any) {
	operation, result, message := "unknown", "unknown", request.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")); field != nil {
		operation = string(field.Name())
	}
	if response != nil {
		result = cmp.Or(response.ErrorReason, "applied")
	}
	c.options.Logger.Info("administrative change", append(attributes, "remote_address", conn.GetRemoteAddress(), "operation", operation, "result", result)...)
}

// listGateways also records the silent ones in the timeline. It requires l.mutex.
func (l *leadership) listGateways() (gateways []*protocol.GatewayInfo) {
	for _, s := range l.gateways {
		if time.Since(l.startTime)-s.frameTime >= gatewayListingTimeout {
			s.setGatewayUp(false)
		} else {
			gateways = append(gateways, &protocol.GatewayInfo{Name: s.gateway.Name, Host: s.getGatewayHost(), Report: s.health.GetGatewayReport(), MaxClusterVersion: s.gateway.MaxClusterVersion})
		}
	}
	slices.SortFunc(gateways, func(a, b *protocol.GatewayInfo) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Host, b.Host))
	})
	return gateways
}

// initializeUnconfirmedNodes omits the processes that have connected to this controller since its start, which the
// nodes of another cluster never do. It requires l.mutex.
func (l *leadership) initializeUnconfirmedNodes() {
	incarnations := map[protocol.NodeID]uint64{}
	for id, record := range l.state.Nodes {
		if sessionID, _ := l.controller.meshSessionIDs.Load(id); record.MeshSessionId == 0 || sessionID != record.MeshSessionId {
			incarnations[id] = record.Incarnation
		}
	}
	l.unconfirmedNodes.Store(&incarnations)
}

// confirmNode lets gateways dial the node. It requires l.mutex.
func (l *leadership) confirmNode(id protocol.NodeID) {
	incarnations := maps.Clone(*l.unconfirmedNodes.Load())
	delete(incarnations, id)
	l.unconfirmedNodes.Store(&incarnations)
}

// listUnconfirmedIncarnations returns LeaderFrame.unconfirmed_incarnations. The call must precede listDeltas, so that
// a gateway has a node's new address before the old incarnation leaves the list.
func (s *session) listUnconfirmedIncarnations() []uint64 {
	if s.gateway == nil {
		return nil
	}
	return slices.Collect(maps.Values(*s.leadership.unconfirmedNodes.Load()))
}
