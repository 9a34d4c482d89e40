package scenarios

import (
	"testing"
	"time"

	"syncset/internal/config"
	"syncset/internal/tools/scenario"
)

func TestSliceCompletesEveryClassOfRequest(t *testing.T) {
	report := runSmallScenario(t, "slice", func(options *scenario.Options) {
		options.CopySize, options.Rate = config.MiB, 3000
		options.WarmUp, options.Baseline, options.Duration = 4*time.Second, 2*time.Second, 2*time.Second
	})
	for _, class := range []string{"singles", "groups", "busy_groups", "batches", "reads", "busy_reads", "cold_reads"} {
		requireFigure(t, report, class+"_completed_percent", 100, 100)
	}
	requireMinimum(t, report, "cold_tables", float64(report.ShardCount))
}
