package operations_test

import (
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
)

func TestExpiredGatewayCertificateIsAProblem(t *testing.T) {
	status := operations.BuildStatus(nil, &protocol.ControlPlaneStatus{Gateways: []*protocol.GatewayInfo{
		{Name: "expired", Report: []byte(`{"certificate_expiry_time":1}`)},
		{Name: "valid", Report: []byte(`{"certificate_expiry_time":99999999999}`)},
		{Name: "previous-release", Report: []byte(`{}`)},
	}})
	const expected = "connections fail: gateway expired."
	if !slices.ContainsFunc(status.Problems, func(problem operations.Problem) bool { return strings.HasSuffix(problem.Description, expected) }) {
		t.Errorf("problems are %v, expected %q", status.Problems, expected)
	}
}
