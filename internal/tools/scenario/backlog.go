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
		Prepare: func(o *Options) (func() error, error) {
			o.Cluster.NodeFlags = append([]string{"--log-segment-size=16MiB"}, o.Cluster.NodeFlags...) // The node's own default.
			return nil, nil
		},
		Execute: executeBacklog,
	})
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
	startTime := s.Annotate("%d depots start", s.Options.DepotCount)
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
	victim := s.Cluster.GetNodes()[0]
	if err := s.SetNodesFailed(processes{victim}, true); err != nil {
		return err
	}
	s.Annotate("%s crashes", victim.Name)
	victim.Kill()
	uploaded := uploads.Wait().Sum(bench.AllSeries...)
	endTime := s.Annotate("uploads complete")
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	if uploaded.AbandonedCount > 0 {
		return fmt.Errorf("depots abandoned %d scans: %q", uploaded.AbandonedCount, uploads.Wait().ErrorExamples)
	}
	s.Record("uploaded_scans", float64(uploaded.OperationCount))
	s.Record("uploaded_scans_per_second", float64(uploaded.OperationCount)/uploads.Wait().Duration.Seconds())
	s.Record("upload_refusals", float64(uploads.Wait().Errors[bench.OutcomeOverloaded.String()]))
	s.recordResponseTimes(timer, uploads.Wait().Duration)
	s.RecordPhase("live", startTime, endTime.Add(time.Second))
	s.recordInterference("live", startTime, startTime, endTime.Add(time.Second))
	if err := s.recordPeakMemory(); err != nil {
		return err
	}
	if err := victim.Start(); err != nil {
		return err
	}
	return s.WaitForGreen(ctx)
}

// recordInterference compares the writes' p99 from start to end with that before baselineEnd and that
// after end, since either can be disturbed by compactions.
func (s *Session) recordInterference(name string, baselineEnd, start, end time.Time) {
	s.recordP99Ratio(name, bench.SeriesWrites, baselineEnd, start, end)
	s.RecordDuration(name+"_p99_after_ms", s.SumBetween(end, time.Now(), bench.SeriesWrites).GetPercentile(99))
}

// recordP99Ratio compares a series' p99 from start to end with that before baselineEnd.
func (s *Session) recordP99Ratio(name, series string, baselineEnd, start, end time.Time) {
	before := s.SumBetween(s.MainRun.GetStartTime(), baselineEnd, series).GetPercentile(99)
	during := s.SumBetween(start, end, series).GetPercentile(99)
	s.RecordDuration(name+"_p99_before_ms", before)
	s.RecordDuration(name+"_p99_during_ms", during)
	s.Record(name+"_p99_ratio", during.Seconds()/before.Seconds())
}
