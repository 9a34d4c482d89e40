package scenarios

import (
	"testing"
)

func TestMaintenanceLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"add-nodes", "remove-node", "replica-count", "rolling-restart"} {
		t.Run(name, func(t *testing.T) { runSmallScenario(t, name, nil) })
	}
}

func TestIdleNodesAreMeasured(t *testing.T) {
	report := runSmallScenario(t, "idle", nil)
	requireFigure(t, report, "median_copies", 8, 10)
	requireMinimum(t, report, "median_resident_mb", 1)
}
