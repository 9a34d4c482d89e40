package scenario

import (
	"context"
	"fmt"
	"time"

	"syncset/internal/tools/bench"
)

const scansPerUpload = 500

// uploadRetryPolicy suits a depot, whose requests may queue for seconds.
var uploadRetryPolicy = bench.RetryPolicy{RequestTimeout: 30 * time.Second, OperationTimeout: 5 * time.Minute}

func init() {
	definitions = append(definitions, &Definition{
		Name: "backlog", Description: "Depots upload backlogs beside live scans, and a node crashes after --duration",
		AdjustDefaults: func(o *Options) {
			o.selectSmallCluster()
			o.Cluster.IsOversubscribed = false
			o.DepotCount, o.BacklogScanCount, o.Duration = 100, 50_000, 10*time.Second
		},
		Prepare: selectDefaultSegmentSize,
		Execute: executeBacklog,
	})
}

// selectDefaultSegmentSize restores the node's own default, which suits a high write rate.
func selectDefaultSegmentSize(o *Options) (func() error, error) {
	o.Cluster.NodeFlags = append([]string{"--log-segment-size=16MiB"}, o.Cluster.NodeFlags...)
	return nil, nil
}

func executeBacklog(ctx context.Context, s *Session) error {
	if s.Options.DepotCount < 1 || s.Options.BacklogScanCount < 1 {
		return fmt.Errorf("--depots is %d and --backlog is %d, expected at least 1 each", s.Options.DepotCount, s.Options.BacklogScanCount)
	}
	workload, err := bench.GetWorkload("bulk")
	if err != nil {
		return err
	}
	workload.BulkSize = min(scansPerUpload, s.Options.BacklogScanCount)
	timer := &responseTimer{}
	timer.resetHistograms()
	backlog, err := s.NewLoad(ctx, workload, nil, timer.timeAttempt)
	if err != nil {
		return err
	}
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	before, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	startTime := s.AddAnnotation("%d depots start", s.Options.DepotCount)
	uploads, err := backlog.Start(ctx, bench.Load{
		ConnectionCount: s.Options.DepotCount, Duration: UntilStopped, RetryPolicy: uploadRetryPolicy,
		RequestLimit: int64(s.Options.DepotCount * ((s.Options.BacklogScanCount-1)/workload.BulkSize + 1)),
	})
	if err != nil {
		return err
	}
	if err := SleepFor(ctx, s.Options.Duration); err != nil {
		return err
	}
	crashedNode := s.Cluster.GetNodes()[0]
	if err := s.SetNodesFailed(processes{crashedNode}, true); err != nil {
		return err
	}
	s.AddAnnotation("%s crashes", crashedNode.Name)
	crashedNode.Kill()
	uploaded := uploads.Wait().Sum(bench.AllSeries...)
	endTime := s.AddAnnotation("uploads complete")
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	if uploaded.AbandonedCount > 0 {
		return fmt.Errorf("depots abandoned %d scans: %q", uploaded.AbandonedCount, uploads.Wait().ErrorExamples)
	}
	s.RecordMetric("uploaded_scans", float64(uploaded.OperationCount))
	s.RecordMetric("uploaded_scans_per_second", float64(uploaded.OperationCount)/uploads.Wait().Duration.Seconds())
	s.RecordMetric("upload_refusals", float64(uploads.Wait().Errors[bench.OutcomeOverloaded.String()]))
	s.recordResponseTimes(timer, uploads.Wait().Duration)
	s.RecordPhase("live", startTime, endTime.Add(time.Second))
	s.recordInterference("live", startTime, startTime, endTime.Add(time.Second))
	if _, _, err := s.recordChanges(ctx, before, startTime); err != nil {
		return err
	}
	if err := s.recordPeakMemory(); err != nil {
		return err
	}
	if err := crashedNode.Start(); err != nil {
		return err
	}
	return s.WaitForGreen(ctx)
}
