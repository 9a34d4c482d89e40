package operations

import (
	"cmp"
	"fmt"
	"strings"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// The values of Status.Health.
const (
	HealthGreen  = "green"
	HealthYellow = "yellow"
	HealthRed    = "red"
	// HealthUnknown replaces green and yellow while no leader confirms the answering node's state.
	HealthUnknown = "unknown"
)

// The percentages of recent operations that must fail for yellow and for red.
const (
	minYellowFailurePercentage = 1
	minRedFailurePercentage    = 50
)

// findFailureProblems also returns the higher of the failure percentages of writes and reads.
func findFailureProblems(reports map[protocol.NodeID]*service.NodeReport, gateways []GatewayStatus) (problems []Problem, maxPercentage uint64) {
	var writes, reads service.OutcomeCounts
	for _, report := range reports {
		writes, reads = writes.Add(report.Outcomes.RecentWrites), reads.Add(report.Outcomes.RecentReads)
	}
	for _, gateway := range gateways {
		writes, reads = writes.Add(gateway.Report.Outcomes.RecentWrites), reads.Add(gateway.Report.Outcomes.RecentReads)
	}
	addProblem := func(kind string, counts service.OutcomeCounts) {
		if percentage := 100 * counts.FailedCount / max(1, counts.FailedCount+counts.SucceededCount); percentage >= minYellowFailurePercentage {
			maxPercentage = max(maxPercentage, percentage)
			problems = append(problems, Problem{
				Description: fmt.Sprintf("%d%% of recent %s were refused or timed out.", percentage, kind),
				Remedy:      "If no other problem explains it, the cluster is overloaded: add nodes or reduce the load.",
			})
		}
	}
	addProblem("writes", writes)
	addProblem("reads", reads)
	return problems, maxPercentage
}

// setHealth sets Health and Headline from the worst finding. isConfirmed means that a leader keeps the
// state current. failureProblems and failurePercentage are the results of findFailureProblems.
func (s *Status) setHealth(isConfirmed bool, failureProblems []Problem, failurePercentage uint64) {
	shards, silentCount, failedControllers := s.Shards, 0, s.listFailedControllers()
	for _, node := range s.Nodes {
		if node.IsSilent {
			silentCount++
		}
	}
	unreadableCount, unwritableCount := shards.Unavailable+shards.Unreadable, shards.Unavailable+shards.ReadOnly
	switch {
	case unreadableCount > 0 && unwritableCount > unreadableCount:
		s.Health, s.Headline = HealthRed, fmt.Sprintf("Writes are refused on %d of %d shards, and reads on %d of those.", unwritableCount, shards.Total, unreadableCount)
	case unreadableCount > 0:
		s.Health, s.Headline = HealthRed, fmt.Sprintf("Reads and writes are refused on %d of %d shards.", unreadableCount, shards.Total)
	case unwritableCount > 0:
		s.Health, s.Headline = HealthRed, fmt.Sprintf("Writes are refused on %d of %d shards.", unwritableCount, shards.Total)
	case failurePercentage >= minRedFailurePercentage:
		s.Health, s.Headline = HealthRed, failureProblems[0].Description
	case !isConfirmed:
		s.Health, s.Headline = HealthUnknown, "No control-plane leader confirms this view of the cluster."
	case len(failureProblems) > 0:
		s.Health, s.Headline = HealthYellow, failureProblems[0].Description
	case shards.Degraded > 0:
		s.Health, s.Headline = HealthYellow, fmt.Sprintf("Reads and writes work. %d of %d shards lack a copy.", shards.Degraded, shards.Total)
	case silentCount > 0:
		s.Health, s.Headline = HealthYellow, fmt.Sprintf("%d of %d nodes do not answer.", silentCount, len(s.Nodes))
	case len(failedControllers) > 0:
		s.Health, s.Headline = HealthYellow, fmt.Sprintf("Reads and writes work. %d of %d controllers have a problem.", len(failedControllers), len(s.Controllers))
	case shards.Total == 0:
		s.Health, s.Headline = HealthGreen, "The cluster has no index yet."
	default:
		s.Health, s.Headline = HealthGreen, "Every shard has all of its copies."
	}
	if s.Leader == "" && len(failedControllers) > 0 {
		s.Headline = fmt.Sprintf("%d of %d controllers are unreachable, and none leads. %s", len(failedControllers), len(s.Controllers), s.Headline)
	}
}

// listFailedControllers returns the name, or else the address, of each controller with a problem. Without a leader
// all have one, so it then returns only the unreachable ones.
func (s *Status) listFailedControllers() (names []string) {
	for _, controller := range s.Controllers {
		if controller.Problem != "" && (s.Leader != "" || strings.HasPrefix(controller.Problem, wire.ProblemUnreachable)) {
			names = append(names, cmp.Or(controller.Name, controller.Address))
		}
	}
	return names
}
