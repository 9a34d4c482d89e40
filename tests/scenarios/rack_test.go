package scenarios

import (
	"fmt"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/scenario"
)

func TestRackReturnsWithoutSnapshot(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		gatewayCount int
	}{{"rack-crash", 0}, {"rack-silent", 0}, {"rack-silent", 2}, {"node-silent", 0}} {
		t.Run(fmt.Sprintf("%s,gatewayCount=%d", test.name, test.gatewayCount), func(t *testing.T) {
			report := runSmallScenario(t, test.name, func(options *scenario.Options) { options.Cluster.GatewayCount = test.gatewayCount })
			requireFailover(t, report)
			requireFigure(t, report, "snapshots", 0, 0)
		})
	}
}

// The scenario itself fails if a write is released before the first removal is committed.
func TestLeaderLossReleasesNoWriteEarly(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"leader-crash", "leader-partition"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, nil)
			requireMinimum(t, report, "first_release_ms", report.Figures["leader_fault_ms"])
			requireMinimum(t, report, "election_ms", 1)
		})
	}
}

func TestSilentLeaderIsReplacedTogetherWithARack(t *testing.T) {
	report := runSmallScenario(t, "leader-silent", nil)
	requireMinimum(t, report, "election_ms", 1)
	requireFailover(t, report)
}

// Whether the 300 ms stall leads to an eviction depends on the machine's load. Either way requests wait for it,
// and the node catches up from the log.
func TestStalledNodeLosesNoWrite(t *testing.T) {
	report := runSmallScenario(t, "node-stall", nil)
	requireMinimum(t, report, "run_longest_wait_ms", 100)
	requireFigure(t, report, "snapshots", 0, 0)
	if isComplete := report.Figures["all_copies_percent"] == 100; isComplete != (report.Figures["longest_missing_copy_ms"] == 0) {
		t.Errorf("figures are %v, expected all_copies_percent=100 exactly if no copy was missing", report.Figures)
	}
}

// The lag can build up only if the leader, which has the default failure timeout, does not replace the primary meanwhile.
func TestTimedSurvivorBehindIsResynchronized(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	report := runSmallScenario(t, "resync-behind", nil)
	requireMinimum(t, report, "promoted_behind_primary", 10_000)
}

func TestTimedSurvivorAheadIsResynchronized(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	report := runSmallScenario(t, "resync-ahead", nil)
	requireMinimum(t, report, "promoted_behind_primary", 10_000)
	requireMinimum(t, report, "other_ahead_of_promoted", 2000)
}
