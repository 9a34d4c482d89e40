package operations_test

import (
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
)

func TestSkewedClockIsAProblem(t *testing.T) {
	status := operations.BuildStatus(nil, &protocol.ControlPlaneStatus{ClockSkewsMs: map[string]int64{"node a": -7_200_100, "gateway b": 600_000}})
	for _, expected := range []string{"clock of node a is 2h0m0s behind the leader's", "clock of gateway b is 10m0s ahead of the leader's"} {
		if !slices.ContainsFunc(status.Problems, func(problem operations.Problem) bool { return strings.Contains(problem.Description, expected) }) {
			t.Errorf("problems are %v, expected %q", status.Problems, expected)
		}
	}
}
