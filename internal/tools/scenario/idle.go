package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"
)

func init() {
	definitions = append(definitions, &Definition{
		Name: "idle", Description: "The load stops, and each node's memory and CPU are measured for --duration",
		AdjustDefaults: func(options *Options) { options.Duration = 10 * time.Second }, Execute: measureIdleNodes,
	})
}

// measureIdleNodes runs the load first, so that every copy has data and every node has its connections.
func measureIdleNodes(ctx context.Context, s *Session) error {
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	s.StopLoads()
	if err := SleepFor(ctx, time.Second); err != nil {
		return err
	}
	before, err := s.GetNodeReports(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := SleepFor(ctx, s.Options.Duration); err != nil {
		return err
	}
	seconds := time.Since(startTime).Seconds()
	after, err := s.GetNodeReports(ctx)
	if err != nil {
		return err
	} else if nodeCount := s.Options.Cluster.NodeCount; len(before) != nodeCount || len(after) != nodeCount {
		return fmt.Errorf("%d and %d nodes sent reports, expected %d", len(before), len(after), nodeCount)
	}
	samples := map[string][]float64{}
	for name, report := range after {
		samples["cpu_percent"] = append(samples["cpu_percent"], 100*(report.CPUSeconds-before[name].CPUSeconds)/seconds)
		samples["resident_mb"] = append(samples["resident_mb"], float64(report.ResidentBytes)/1e6)
		samples["copies"] = append(samples["copies"], float64(len(report.Copies)))
	}
	for name, values := range samples {
		slices.Sort(values)
		s.RecordMetric("median_"+name, values[len(values)/2])
		s.RecordMetric("max_"+name, values[len(values)-1])
	}
	return nil
}
