package scenarios

import (
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/scenario"
)

// The leader calls no node slow while most are short of CPU time, so these scenarios do not run beside other tests.
func TestTimedSlowNodesLoseTheirRolesAndReturn(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	t.Run("slow-disk", func(t *testing.T) {
		report := runSmallScenario(t, "slow-disk", setGrayFaultDuration)
		requireMinimum(t, report, "promotions", 1)
		requireFigure(t, report, "faulty_node_primaries", 0, 0)
	})
	t.Run("slow-node", func(t *testing.T) {
		report := runSmallScenario(t, "slow-node", setGrayFaultDuration)
		requireMinimum(t, report, "first_node_slow_ms", 1)
		requireFigure(t, report, "faulty_node_primaries", 0, 0)
	})
}

// A process that is short of CPU time does not count as having a stalled disk.
func TestTimedStallingDiskBesideALostRackGetsLogCopiesAndLosesNothing(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	// A subtest ends before the package's parallel tests start.
	t.Run("rack-and-stalling-disk", func(t *testing.T) {
		report := runSmallScenario(t, "rack-and-stalling-disk", func(o *scenario.Options) {
			o.Cluster.NodeCount, o.Cluster.RackCount, o.Duration = 9, 3, 6*time.Second
		})
		requireMinimum(t, report, "shards_with_log_copies", 1)
		requireFigure(t, report, "stalls_surviving_errors", 0, 0)
	})
}
