package monitoring

import (
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func TestResponsesHaveTheIDOfANodeButNotOfAGateway(t *testing.T) {
	const id, text = 0x123456789abc, "123456789abc"
	if node, gateway := formatNodeID(id), formatNodeID(id|protocol.GatewayIDFlag); node != text || strings.Contains(gateway, text) {
		t.Errorf("node=%s gateway=%s, expected %s only for the node", node, gateway, text)
	}
}
