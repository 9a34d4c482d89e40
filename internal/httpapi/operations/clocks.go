package operations

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

func findClockProblems(controlPlane *protocol.ControlPlaneStatus) (problems []Problem) {
	skews := controlPlane.GetClockSkewsMs()
	for _, process := range slices.Sorted(maps.Keys(skews)) {
		skew, direction := time.Duration(skews[process])*time.Millisecond, "ahead of"
		if skew < 0 {
			direction = "behind"
		}
		problems = append(problems, Problem{
			Description: fmt.Sprintf("The clock of %s is %v %s the leader's, so it does not enforce index.version_time_unit.", process, skew.Abs().Round(time.Second), direction),
			Remedy:      "Synchronize its clock. If all processes are listed, synchronize that of the leading controller.",
		})
	}
	return problems
}
