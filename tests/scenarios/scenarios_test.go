// Package scenarios runs small versions of the failure scenarios as correctness tests.
package scenarios

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"syncset/internal/tools/diskfault"
	"syncset/internal/tools/scenario"
	"syncset/tests/testcluster"
)

// runSmallScenario runs the named scenario on 8 nodes in 4 racks, and fails the test unless every
// answer was right and all copies are equal. adjust can be nil.
func runSmallScenario(t *testing.T, name string, adjust func(*scenario.Options)) *scenario.Report {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("scenarios need /proc and all of 127.0.0.0/8")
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
	} else if err != nil {
		t.Fatal(err)
	}
	if report.Summary != nil && (report.ReadBackCount == 0 || report.AbandonedCount > 0) {
		t.Fatalf("%d documents were read back and %d operations abandoned, expected some and none", report.ReadBackCount, report.AbandonedCount)
	}
	return report
}

// requireFigure fails the test unless the report has the figure, between minimum and maximum.
func requireFigure(t *testing.T, report *scenario.Report, name string, minimum, maximum float64) {
	t.Helper()
	if value, isRecorded := report.Figures[name]; !isRecorded || value < minimum || value > maximum {
		t.Errorf("figure %s is %g (recorded: %t), expected %g to %g", name, value, isRecorded, minimum, maximum)
	}
}
