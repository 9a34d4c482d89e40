package operations

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

const (
	layoutRemedy  = "Run six controllers, two in each of three racks. `syncset add-controller HOST:PORT` adds one."
	missingRemedy = "Restart no controller until the others work again."
)

// voterCounts describes the voting controllers.
type voterCounts struct {
	totalCount, workingCount int
	// workingCounts is by rack. It counts the controllers without --rack under "".
	workingCounts map[string]int
}

func countVoters(controllers []*protocol.ControllerInfo) voterCounts {
	counts := voterCounts{workingCounts: map[string]int{}}
	for _, info := range controllers {
		// Only the leader knows whether an unreachable controller votes.
		if !info.IsVoter && !strings.HasPrefix(info.Problem, wire.ProblemUnreachable) {
			continue
		}
		counts.totalCount++
		if info.Problem == "" || strings.HasPrefix(info.Problem, wire.ProblemSlowDisk) {
			counts.workingCount++
			counts.workingCounts[info.Rack]++
		}
	}
	return counts
}

// describeCriticalRacks names the racks whose loss leaves fewer than minCount working voters, or returns "".
func (c voterCounts) describeCriticalRacks(minCount int) string {
	racks := slices.DeleteFunc(slices.Sorted(maps.Keys(c.workingCounts)), func(rack string) bool {
		return c.workingCount-c.workingCounts[rack] >= minCount
	})
	return strings.Join(racks, " or ")
}

// FindElectionRisks returns the smallest failure after which controllers could elect no leader, if it is a restart,
// a rack's loss or both. It is a problem if controllers are missing, or if their racks are unbalanced. It is a
// warning if the cluster just has too few controllers or racks.
func FindElectionRisks(controllers []*protocol.ControllerInfo) (problems, warnings []Problem) {
	counts := countVoters(controllers)
	majority := counts.totalCount/2 + 1
	// A restarted controller takes part only after this many, itself included, have run at the same time.
	restartCount := max(majority, rejoin.CountRequiredReporters(counts.totalCount)+1)
	remedy, isComplete := layoutRemedy, counts.workingCount == counts.totalCount
	if !isComplete {
		remedy = missingRemedy
	}
	buildRisk := func(format string, arguments ...any) []Problem {
		return []Problem{{fmt.Sprintf(format, arguments...), remedy}}
	}
	switch {
	case counts.workingCount < majority: // findLeaderProblems covers it.
		return nil, nil
	case counts.totalCount == 1:
		return nil, buildRisk("There is only one controller, so nothing fails over while it is down.")
	case counts.workingCount < restartCount:
		return buildRisk("Only %d of %d controllers work. If one of them restarts, no leader can be elected until another one returns.",
			counts.workingCount, counts.totalCount), nil
	case counts.workingCounts[""] > 0:
		return nil, []Problem{{
			fmt.Sprintf("%d of %d controllers have no rack, so it is unknown whether elections survive a rack's loss.", counts.workingCounts[""], counts.totalCount),
			"Restart them one at a time with --rack.",
		}}
	}
	if racks := counts.describeCriticalRacks(majority); racks != "" {
		risk := buildRisk("If rack %s is lost, fewer than %d of the %d controllers remain, and no leader can be elected.", racks, majority, counts.totalCount)
		if isComplete && len(counts.workingCounts) == 1 {
			return nil, risk
		}
		return risk, nil
	}
	if racks := counts.describeCriticalRacks(restartCount); racks != "" {
		return nil, buildRisk("If rack %s is lost and another controller then restarts, no leader can be elected until that rack returns.", racks)
	}
	return nil, nil
}
