package scenarios

import (
	"testing"
	"time"

	"syncset/internal/tools/scenario"
)

func setGrayFaultDuration(options *scenario.Options) { options.Duration = 4 * time.Second }

func TestGrayFailuresLoseNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hung-disk", "isolated-primary", "flapping-node"} {
		t.Run(name, func(t *testing.T) {
			report := runSmallScenario(t, name, setGrayFaultDuration)
			requireMinimum(t, report, "promotions", 1)
			requireFigure(t, report, "faulty_node_primaries", 0, 0)
		})
	}
}

// The two nodes reach each other through a relay.
func TestBadLinkLosesNothing(t *testing.T) {
	requireMinimum(t, runSmallScenario(t, "bad-link", setGrayFaultDuration), "faulty_node_copies", 1)
}
