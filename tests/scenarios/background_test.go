package scenarios

import (
	"testing"
	"time"

	"syncset/internal/config"
	"syncset/internal/tools/scenario"
)

func TestBackgroundWorkFinishesBesideLiveLoad(t *testing.T) {
	report := runSmallScenario(t, "background-work", func(options *scenario.Options) { options.ShardCount, options.CopySize = 1, 16*config.MiB })
	requireMinimum(t, report, "snapshots", 1)
}

func TestUploadsLoseNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"uploads", "mixed-uploads", "uploads-alone"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, func(options *scenario.Options) {
				options.DepotCount, options.ConnectionCount, options.Duration = 2, 16, 3*time.Second
			})
			requireMinimum(t, report, "uploaded_scans_per_second", 1)
		})
	}
}
