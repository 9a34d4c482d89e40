// Package scenarios runs small versions of the failure scenarios as correctness tests.
package scenarios

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/diskfault"
	"syncset/internal/tools/scenario"
	"syncset/tests/testcluster"
)

// defaultSuiteNames are the scenarios that run without SYNCSET_LONG_TESTS.
var defaultSuiteNames = []string{"rack-crash", "leader-crash", "node-stall"}

// runSmallScenario runs the named scenario on 8 nodes in 4 racks, and fails the test unless every
// answer was right and all copies are equal. adjust can be nil.
func runSmallScenario(t *testing.T, name string, adjust func(*scenario.Options)) *scenario.Report {
	t.Helper()
	report, err := executeSmallScenario(t, name, adjust)
	if err != nil {
		t.Fatal(err)
	}
	if report.Summary != nil && (report.ReadBackCount == 0 || report.AbandonedCount > 0) {
		t.Fatalf("%d documents were read back and %d operations abandoned, expected some and none", report.ReadBackCount, report.AbandonedCount)
	}
	return report
}

// executeSmallScenario is runSmallScenario without its checks.
func executeSmallScenario(t *testing.T, name string, adjust func(*scenario.Options)) (*scenario.Report, error) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("scenarios need /proc and all of 127.0.0.0/8")
	}
	if !slices.Contains(defaultSuiteNames, name) {
		testutil.SkipUnlessLong(t)
	}
	t.Parallel()
	definition := scenario.FindDefinition(name)
	options := definition.GetDefaultOptions()
	options.Cluster.NodeCount, options.Cluster.RackCount, options.Cluster.ControllerCount = 8, 4, 3
	options.Cluster = testcluster.Prepare(t, options.Cluster)
	options.ShardCount, options.Rate, options.ConnectionCount = 24, 300, 200
	options.WarmUp, options.Baseline, options.Duration, options.Progress = 0, time.Second, time.Second, t.Output()
	options.Cluster.IsOversubscribed = false
	if adjust != nil {
		adjust(&options)
	}
	report, err := definition.Run(t.Context(), options)
	t.Logf("figures: %v", report.Figures)
	if errors.Is(err, diskfault.ErrUnsupported) {
		t.Skip(err)
	}
	return report, err
}

// requireFigure fails the test unless the report has the figure, between minimum and maximum.
func requireFigure(t *testing.T, report *scenario.Report, name string, minimum, maximum float64) {
	t.Helper()
	if value, isRecorded := report.Figures[name]; !isRecorded || value < minimum || value > maximum {
		t.Errorf("figure %s is %g (recorded: %t), expected %g to %g", name, value, isRecorded, minimum, maximum)
	}
}

// requireMinimum fails the test unless the report has the figure, with at least the positive value minimum.
func requireMinimum(t *testing.T, report *scenario.Report, name string, minimum float64) {
	t.Helper()
	if value := report.Figures[name]; value < minimum || minimum <= 0 {
		t.Errorf("figure %s is %g, expected at least minimum=%g, which must be positive", name, value, minimum)
	}
}

// requireFailover fails the test unless the control plane replaced every primary and removed every copy of the failed nodes.
func requireFailover(t *testing.T, report *scenario.Report) {
	t.Helper()
	requireMinimum(t, report, "promotions", report.Figures["failed_primaries"])
	requireMinimum(t, report, "removals", report.Figures["failed_copies"])
}
