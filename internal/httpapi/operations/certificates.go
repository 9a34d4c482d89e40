package operations

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// findCertificateProblems names the nodes and gateways that work only on connections from before their certificate expired.
func findCertificateProblems(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport, gateways []GatewayStatus) []Problem {
	var processes []string
	addIfExpired := func(process string, expiryTime int64) {
		if expiryTime != 0 && expiryTime <= time.Now().Unix() {
			processes = append(processes, process)
		}
	}
	for id, report := range reports {
		addIfExpired("node "+state.Nodes[id].GetName(), report.CertificateExpiryTime)
	}
	for _, gateway := range gateways {
		addIfExpired("gateway "+gateway.Name, gateway.Report.CertificateExpiryTime)
	}
	if processes == nil {
		return nil
	}
	slices.Sort(processes)
	return []Problem{{
		Description: fmt.Sprintf("These processes have an expired certificate or CA, so their new connections fail: %s.", strings.Join(processes, ", ")),
		Remedy:      "Renew it as in docs/security.md before you restart any process.",
	}}
}
