package scenarios

import (
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/scenario"
	"syncset/tests/testcluster"
)

// runSlowNodeScenario is runSmallScenario, and also reports whether the leader had to react to the fault.
// It declares no node slow while most nodes are short of CPU time, so these scenarios do not run beside other tests.
func runSlowNodeScenario(t *testing.T, name string, adjust func(*scenario.Options)) (report *scenario.Report, isVerdictRequired bool) {
	t.Helper()
	var hasCPUShortageOccurred func() bool
	report = runSmallScenario(t, name, func(options *scenario.Options) {
		hasCPUShortageOccurred = testcluster.MonitorCPUShortage(t)
		options.IsVerdictOptional = hasCPUShortageOccurred
		adjust(options)
	})
	if hasCPUShortageOccurred() {
		t.Log("the machine was short of CPU time, so no verdict is required")
		return report, false
	}
	return report, true
}

func TestTimedSlowNodesLoseTheirRolesAndReturn(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	for name, verdictFigure := range map[string]string{"slow-disk": "promotions", "slow-node": "first_node_slow_ms"} {
		t.Run(name, func(t *testing.T) {
			if report, isVerdictRequired := runSlowNodeScenario(t, name, setGrayFaultDuration); isVerdictRequired {
				requireMinimum(t, report, verdictFigure, 1)
				requireFigure(t, report, "faulty_node_primaries", 0, 0)
			}
		})
	}
}

// A process that is short of CPU time does not count as having a stalled disk, and waits longer for its replicas.
func TestTimedStallingDiskBesideALostRackGetsLogCopiesAndLosesNothing(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	// A subtest ends before the package's parallel tests start.
	t.Run("rack-and-stalling-disk", func(t *testing.T) {
		report, isVerdictRequired := runSlowNodeScenario(t, "rack-and-stalling-disk", func(o *scenario.Options) {
			o.Cluster.NodeCount, o.Cluster.RackCount, o.Duration = 9, 3, 6*time.Second
		})
		if isVerdictRequired {
			requireMinimum(t, report, "shards_with_log_copies", 1)
		}
		requireFigure(t, report, "stalls_surviving_errors", 0, 0)
	})
}
