package admin

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"syncset/internal/httpapi/operations"
)

// Limits of the text report. The JSON has the full lists.
const (
	maxReasonCount = 20
	maxShardCount  = 8
)

// FormatStatus returns the report of `syncset status`. It omits nodes and shards if status comes
// from the controllers alone.
func FormatStatus(status *operations.Status) string {
	var report strings.Builder
	addLine := func(format string, arguments ...any) {
		report.WriteString(ReplaceUnprintable(fmt.Sprintf(format, arguments...)) + "\n")
	}

	if status.ClusterID != "" {
		aliveCount, racks := 0, map[string]bool{}
		for _, node := range status.Nodes {
			racks[node.Rack] = true
			if node.IsUp() {
				aliveCount++
			}
		}
		addLine("Health:       %s. %s", status.Health, status.Headline)
		addLine("Shards:       %d, %d unavailable, %d degraded", status.Shards.Total, status.Shards.Unavailable, status.Shards.Degraded)
		addLine("Nodes:        %d of %d up, in %d racks", aliveCount, len(status.Nodes), len(racks))
		if status.AreGatewaysUnknown {
			addLine("Gateways:     unknown without a leader, as are their requests and errors")
		} else if len(status.Gateways) > 0 {
			addLine("Gateways:     %d connected", len(status.Gateways))
		}
	}
	healthyCount := 0
	for _, controller := range status.Controllers {
		if controller.Problem == "" {
			healthyCount++
		}
	}
	addLine("Controllers:  %d of %d healthy, leader: %s", healthyCount, len(status.Controllers), cmp.Or(status.Leader, "none"))
	for _, warning := range status.Warnings {
		addLine("Warning:      %s", warning.Description)
		addLine("              %s", warning.Remedy)
	}
	addLine("")
	if len(status.Problems) == 0 {
		addLine("No problems.")
	}
	for _, problem := range status.Problems {
		addLine("* %s", problem.Description)
		if problem.Remedy != "" {
			addLine("  %s", problem.Remedy)
		}
	}
	if len(status.Activities) > 0 {
		addLine("")
		addLine("Activity:")
	}
	for _, activity := range status.Activities {
		addLine("* %s", activity)
	}

	reasons, shardsByReason := groupWaits(status.Waits)
	if len(reasons) > 0 {
		addLine("")
		addLine("Waiting shards (INDEX/SHARD), worst first:")
	}
	for _, reason := range reasons[:min(len(reasons), maxReasonCount)] {
		shards := shardsByReason[reason]
		if len(shards) > maxShardCount {
			shards = append(shards[:maxShardCount], fmt.Sprintf("and %d more", len(shards)-maxShardCount))
		}
		addLine("* %s: %s", strings.Join(shards, ", "), reason)
	}
	if len(reasons) > maxReasonCount {
		addLine("* --json lists %d more reasons.", len(reasons)-maxReasonCount)
	}
	return report.String()
}

// ReplaceUnprintable keeps names, which come from users, from controlling the terminal.
func ReplaceUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}

// groupWaits returns the distinct reasons in order of appearance, and the shards of each.
func groupWaits(waits []operations.ShardWait) (reasons []string, shardsByReason map[string][]string) {
	shardsByReason = map[string][]string{}
	for _, wait := range waits {
		if shardsByReason[wait.Reason] == nil {
			reasons = append(reasons, wait.Reason)
		}
		shardsByReason[wait.Reason] = append(shardsByReason[wait.Reason], fmt.Sprintf("%s/%d", wait.Index, wait.Shard))
	}
	return reasons, shardsByReason
}
