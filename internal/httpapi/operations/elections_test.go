package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
)

// buildControllers takes one character per controller: its rack, '?' for no rack, '-' if it is unreachable, or
// '+' for a non-voter.
func buildControllers(layout string) (controllers []*protocol.ControllerInfo) {
	for index, character := range layout {
		info := &protocol.ControllerInfo{Name: fmt.Sprint("controller", index), IsVoter: character != '+', IsLeader: index == 0}
		switch character {
		case '-':
			info.Problem = wire.ProblemUnreachable + "timeout"
		case '?':
		default:
			info.Rack = string(character)
		}
		controllers = append(controllers, info)
	}
	return controllers
}

func TestElectionRisks(t *testing.T) {
	for _, test := range []struct{ layout, expectedProblem, expectedWarning string }{
		{layout: "aabbcc"},
		{layout: "abcde"},
		{layout: "ab---"},
		{layout: "aabbc", expectedWarning: "If rack a or b is lost and another controller then restarts"},
		{layout: "aabbc+", expectedWarning: "If rack a or b is lost and another controller then restarts"},
		{layout: "abc", expectedWarning: "If rack a or b or c is lost and another"},
		{layout: "aaa", expectedWarning: "If rack a is lost, fewer than 2 of the 3"},
		{layout: "a", expectedWarning: "only one controller"},
		{layout: "aabb??", expectedWarning: "2 of 6 controllers have no rack"},
		{layout: "aaabbc", expectedProblem: "If rack a is lost, fewer than 4 of the 6"},
		{layout: "aabbc-", expectedProblem: "If rack a or b is lost, fewer than 4 of the 6"},
		{layout: "aabb--", expectedProblem: "If rack a or b is lost, fewer than 4 of the 6"},
		{layout: "aab--", expectedProblem: "Only 3 of 5 controllers work. If one of them restarts"},
		{layout: "??-", expectedProblem: "Only 2 of 3 controllers work"},
	} {
		problems, warnings := operations.FindElectionRisks(buildControllers(test.layout))
		isExpected := func(risks []operations.Problem, expected string) bool {
			return len(risks) == min(len(expected), 1) && strings.Contains(fmt.Sprint(risks), expected)
		}
		if !isExpected(problems, test.expectedProblem) || !isExpected(warnings, test.expectedWarning) {
			t.Errorf("problems=%q and warnings=%q, expected %+v", problems, warnings, test)
		}
	}
}
