package operations

import (
	"encoding/json"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// GatewayStatus describes one running gateway.
type GatewayStatus struct {
	Name string `json:"name"`
	// Host is the address from which it reaches the leader.
	Host   string                `json:"host"`
	Report service.GatewayReport `json:"report"`
}

func listGateways(controlPlane *protocol.ControlPlaneStatus) []GatewayStatus {
	gateways := make([]GatewayStatus, len(controlPlane.GetGateways()))
	for i, info := range controlPlane.GetGateways() {
		gateways[i].Name, gateways[i].Host = info.Name, info.Host
		_ = json.Unmarshal(info.Report, &gateways[i].Report) // An unreadable report counts as no traffic.
	}
	return gateways
}
