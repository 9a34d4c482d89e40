package scenarios

import (
	"testing"

	"syncset/internal/config"
	"syncset/internal/tools/scenario"
)

// selectFewConnections keeps closed-loop load light, and below the number at which a node refuses.
func selectFewConnections(options *scenario.Options) {
	options.ConnectionCount = 16
}

func TestSaturationLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"overload", "hot-shard", "sustained-load", "burst"} {
		t.Run(name, func(t *testing.T) {
			requireFigure(t, runSmallScenario(t, name, selectFewConnections), "capacity_errors", 0, 0)
		})
	}
}

func TestPausedSecureClusterLosesNothing(t *testing.T) {
	runSmallScenario(t, "cluster-pause", selectFewConnections)
}

func TestBacklogIsCompleteAfterCrash(t *testing.T) {
	report := runSmallScenario(t, "backlog", func(options *scenario.Options) { options.DepotCount, options.BacklogScanCount = 10, 3000 })
	requireFigure(t, report, "uploaded_scans", 30_000, 30_000)
}

func TestLostRackIsRebuilt(t *testing.T) {
	report := runSmallScenario(t, "rack-rebuild", func(options *scenario.Options) { options.ShardCount, options.CopySize = 4, 4*config.MiB })
	requireMinimum(t, report, "smallest_copy_mb", 4)
}
