package controller

import (
	"fmt"
	"net"
	"strings"
	"time"
)

// gatewayReturnTime is how long after an election the running gateways take to find the new leader. Their return is no event.
const gatewayReturnTime = 10 * time.Second

func (s *session) getGatewayHost() string {
	host, _, _ := net.SplitHostPort(s.connection.conn.GetRemoteAddress()) // A TCP address has a port.
	return host
}

// setGatewayUp adds a change to the timeline of this controller, because no Raft entry records the end of a gateway.
// It requires leadership.mutex.
func (s *session) setGatewayUp(isUp bool) {
	if s.isGatewayUp == isUp || s.leadership.ctx.Err() != nil {
		return
	}
	s.isGatewayUp = isUp
	kind, change := "gateway_down", "no longer reaches the leader"
	if isUp {
		kind, change = "gateway_up", "has connected"
	}
	description := strings.ToValidUTF8(fmt.Sprintf("%s at %s %s", s.gateway.Name, s.getGatewayHost(), change), "?")
	machine := s.leadership.controller.stateMachine
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	machine.events.RecordLocalEvent(time.Now().UnixMilli(), machine.state.Version, kind, description)
}
