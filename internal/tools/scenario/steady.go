package scenario

import (
	"context"
	"errors"
	"time"

	"syncset/internal/core/protocol"
)

// stallDuration is long enough for a verdict from evidence, and shorter than the default --failure-timeout.
const stallDuration = 300 * time.Millisecond

func init() {
	definitions = append(definitions,
		&Definition{Name: "steady", Description: "No fault for --duration, so every eviction is a wrong one",
			Execute: func(ctx context.Context, s *Session) error {
				return countEvictions(ctx, s, func() error { return nil })
			}},
		&Definition{Name: "node-stall", Description: "One node is paused for 300 ms, which causes a wrong eviction",
			AdjustDefaults: func(options *Options) { options.Duration = 3 * time.Second },
			Execute: func(ctx context.Context, s *Session) error {
				return countEvictions(ctx, s, func() error { return s.stallNode(ctx) })
			}},
	)
}

func (s *Session) stallNode(ctx context.Context) error {
	node, err := s.Cluster.FindProcess(faultyNodeName)
	if err != nil {
		return err
	}
	s.AddAnnotation("%s stalls", node.Name)
	return errors.Join(s.SetNodesFailed(processes{node}, true), node.Pause(), SleepFor(ctx, stallDuration), node.Resume(), s.SetNodesFailed(processes{node}, false))
}

// countEvictions runs the load for --duration after inject, and records what the control plane did meanwhile.
func countEvictions(ctx context.Context, s *Session, inject func() error) error {
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	before, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := errors.Join(inject(), SleepFor(ctx, s.Options.Duration), s.WaitForGreen(ctx)); err != nil {
		return err
	}
	_, events, err := s.recordChanges(ctx, before, startTime)
	if err != nil {
		return err
	}
	s.recordRedundancy(events, time.Since(startTime))
	s.StopLoads()
	s.RecordPhase("run", startTime, time.Now().Add(time.Second))
	snapshotCount, err := s.CountSnapshots(ctx)
	s.RecordMetric("snapshots", float64(snapshotCount))
	return err
}

// recordRedundancy records the events by kind, and for how long any copy was missing. The leader keeps only
// its latest events, so the figures are complete only if cluster_events is below that limit.
func (s *Session) recordRedundancy(events []*protocol.ClusterEvent, duration time.Duration) {
	counts := map[string]uint32{}
	var removalTimeMs, longestMs, totalMs int64
	for _, event := range events {
		wasComplete := counts["removal"] <= counts["addition"]
		counts[event.Kind] += event.Count
		if isComplete := counts["removal"] <= counts["addition"]; wasComplete && !isComplete {
			removalTimeMs = event.TimeMs
		} else if isComplete && !wasComplete {
			longestMs, totalMs = max(longestMs, event.TimeMs-removalTimeMs), totalMs+event.TimeMs-removalTimeMs
		}
	}
	s.RecordMetric("nodes_declared_down", float64(counts["node_down"]))
	s.RecordMetric("promotions", float64(counts["promotion"]))
	s.RecordMetric("removals", float64(counts["removal"]))
	s.RecordMetric("longest_missing_copy_ms", float64(longestMs))
	s.RecordMetric("all_copies_percent", 100-100*float64(totalMs)/float64(duration.Milliseconds()))
}
