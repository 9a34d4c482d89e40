package scenarios

import (
	"math"
	"testing"

	"syncset/internal/tools/scenario"
)

func TestRackReturnsWithoutSnapshot(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"rack-crash", "rack-silent", "node-silent"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, nil)
			requireFigure(t, report, "promotions", 1, math.MaxInt)
			requireFigure(t, report, "snapshots", 0, 0)
		})
	}
}

func TestSilentRackLosesNoWriteThroughGateways(t *testing.T) {
	report := runSmallScenario(t, "rack-silent", func(options *scenario.Options) { options.Cluster.GatewayCount = 2 })
	requireFigure(t, report, "promotions", 1, math.MaxInt)
}

// The scenario itself fails if a write is released before the first removal is committed.
func TestLeaderLossReleasesNoWriteEarly(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"leader-crash", "leader-partition"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, nil)
			requireFigure(t, report, "first_release_ms", report.Figures["leader_fault_ms"], math.MaxInt)
		})
	}
}

func TestSilentLeaderIsReplacedTogetherWithARack(t *testing.T) {
	report := runSmallScenario(t, "leader-silent", nil)
	requireFigure(t, report, "election_ms", 0, math.MaxInt)
	requireFigure(t, report, "promotions", 1, math.MaxInt)
}

// Whether the stall leads to an eviction depends on the machine's load. Either way the copies end up equal.
func TestStalledNodeLosesNoWrite(t *testing.T) {
	requireFigure(t, runSmallScenario(t, "node-stall", nil), "all_copies_percent", 0, 100)
}

func TestSurvivorBehindIsResynchronized(t *testing.T) {
	report := runSmallScenario(t, "resync-behind", nil)
	requireFigure(t, report, "promoted_behind_primary", 10_000, math.MaxInt)
}

func TestSurvivorAheadIsResynchronized(t *testing.T) {
	report := runSmallScenario(t, "resync-ahead", nil)
	requireFigure(t, report, "promoted_behind_primary", 10_000, math.MaxInt)
	requireFigure(t, report, "other_ahead_of_promoted", 2000, math.MaxInt)
}
