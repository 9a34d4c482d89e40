package scenarios

import (
	"testing"
	"time"

	"syncset/internal/tools/scenario"
)

func TestStallingDiskBesideALostRackGetsLogCopiesAndLosesNothing(t *testing.T) {
	report := runSmallScenario(t, "rack-and-stalling-disk", func(o *scenario.Options) {
		o.Cluster.NodeCount, o.Cluster.RackCount, o.Duration = 9, 3, 6*time.Second
	})
	requireMinimum(t, report, "shards_with_log_copies", 1)
	requireFigure(t, report, "stalls_surviving_errors", 0, 0)
}
