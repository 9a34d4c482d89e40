package scenarios

import "testing"

func TestNodeCrashWithARackDownLosesNothing(t *testing.T) {
	report := runSmallScenario(t, "rack-and-node-crash", nil)
	requireMinimum(t, report, "shards_with_one_copy", 1)
	requireFigure(t, report, "node_failover_surviving_errors", 0, 0)
}
