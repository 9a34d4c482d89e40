package scenarios

import (
	"errors"
	"testing"
	"time"

	"syncset/internal/config"
	"syncset/internal/tools/scenario"
)

// selectFewConnections keeps closed-loop load light, and below the number at which a node refuses.
func selectFewConnections(options *scenario.Options) {
	options.ConnectionCount = 16
}

func TestSaturationLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"overload", "secure-overload", "hot-shard", "sustained-load", "burst"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, func(options *scenario.Options) {
				if selectFewConnections(options); name == "burst" {
					options.Duration = 4 * time.Second // It must include the recovery.
				}
			})
			requireFigure(t, report, "capacity_errors", 0, 0)
		})
	}
}

func TestPausedSecureClusterLosesNothing(t *testing.T) {
	runSmallScenario(t, "cluster-pause", selectFewConnections)
}

// One connection cannot carry the offered rate, so the backlog grows.
func TestBacklogThatNeverDrainsFailsTheScenario(t *testing.T) {
	report, err := executeSmallScenario(t, "cluster-pause", func(options *scenario.Options) {
		options.ConnectionCount, options.Rate, options.DrainTimeout = 1, 1_000_000, 4*time.Second
	})
	if !errors.Is(err, scenario.ErrNotRecovered) || report.IsPassed || report.ReadBackCount == 0 {
		t.Fatalf("err=%v, passed=%t and read_back=%d, expected ErrNotRecovered, false and a read-back", err, report.IsPassed, report.ReadBackCount)
	}
}

func TestBacklogIsCompleteAfterCrash(t *testing.T) {
	report := runSmallScenario(t, "backlog", func(options *scenario.Options) { options.DepotCount, options.BacklogScanCount = 10, 3000 })
	requireFigure(t, report, "uploaded_scans", 30_000, 30_000)
}

func TestLostRackIsRebuilt(t *testing.T) {
	report := runSmallScenario(t, "rack-rebuild", func(options *scenario.Options) { options.ShardCount, options.CopySize = 4, 4*config.MiB })
	requireMinimum(t, report, "smallest_copy_mb", 4)
}

func TestTwoCopiesOfAShardFailRepeatedly(t *testing.T) {
	report := runSmallScenario(t, "two-copies-down", func(options *scenario.Options) { options.ShardCount, options.CopySize = 1, 4*config.MiB })
	requireFigure(t, report, "outage4_surviving_errors", 0, 0)
}
