package scenario

import (
	"context"
	"fmt"
	"time"

	"syncset/internal/tools/bench"
)

func init() {
	adjustDefaults := func(o *Options) {
		o.Cluster.NodeCount, o.Cluster.RackCount, o.Cluster.ControllerCount, o.Cluster.IsOversubscribed = 3, 3, 3, false
		o.ShardCount, o.Rate, o.ConnectionCount, o.Duration = 450, 8400, 1000, 15*time.Second
	}
	definitions = append(definitions,
		&Definition{
			Name: "uploads", Description: "Depots upload for --duration beside live scans, without a fault",
			AdjustDefaults: func(o *Options) {
				adjustDefaults(o)
				o.DepotCount = 32
			},
			Prepare: selectDefaultSegmentSize, Execute: executeUploads,
		},
		&Definition{
			Name: "mixed-uploads", Description: "Closed-loop clients send one request in ten as a _bulk of 2 to 500 scans",
			AdjustDefaults: func(o *Options) {
				adjustDefaults(o)
				o.ConnectionCount = 192
			},
			Prepare: selectDefaultSegmentSize, Execute: executeMixedUploads,
		},
		&Definition{
			Name: "uploads-alone", Description: "Closed-loop clients send only _bulk requests of 500 scans",
			AdjustDefaults: func(o *Options) {
				adjustDefaults(o)
				o.ConnectionCount = 192
			},
			Prepare: selectDefaultSegmentSize, Execute: executeUploadsAlone,
		})
}

// newUploadLoad creates a key space for bulk requests of minSize to scansPerUpload scans.
func (s *Session) newUploadLoad(ctx context.Context, minSize int, intercept Interceptor) (*Load, error) {
	workload, err := bench.GetWorkload("bulk")
	if err != nil {
		return nil, err
	}
	workload.MinBulkSize, workload.BulkSize = minSize, scansPerUpload
	return s.NewLoad(ctx, workload, nil, intercept)
}

func (s *Session) recordUploadRate(result *bench.Result) error {
	uploaded := result.Sum(bench.AllSeries...)
	s.RecordMetric("uploaded_scans_per_second", float64(uploaded.OperationCount)/result.Duration.Seconds())
	if uploaded.AbandonedCount > 0 {
		return fmt.Errorf("depots abandoned %d scans: %q", uploaded.AbandonedCount, result.ErrorExamples)
	}
	return nil
}

func executeUploads(ctx context.Context, s *Session) error {
	backlog, err := s.newUploadLoad(ctx, scansPerUpload, nil)
	if err != nil {
		return err
	}
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	startTime := s.AddAnnotation("%d depots start", s.Options.DepotCount)
	uploads, err := backlog.Start(ctx, bench.Load{ConnectionCount: s.Options.DepotCount, Duration: s.Options.Duration, RetryPolicy: uploadRetryPolicy})
	if err != nil {
		return err
	}
	result := uploads.Wait()
	endTime := s.AddAnnotation("uploads end")
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	s.recordInterference("live", startTime, startTime, endTime.Add(time.Second))
	return s.recordUploadRate(result)
}

func executeMixedUploads(ctx context.Context, s *Session) error {
	timer := &responseTimer{}
	timer.resetHistograms()
	keySpace, err := s.newUploadLoad(ctx, 2, func(session bench.Session, request *bench.Request, deadline time.Time) error {
		if request.IsBatch {
			return session.Execute(request, deadline)
		}
		return timer.timeAttempt(session, request, deadline)
	})
	if err != nil {
		return err
	}
	if err := s.saturateWithUploads(ctx, keySpace, bench.Mix{bench.OperationScan: 9, bench.OperationBulk: 1}); err != nil {
		return err
	}
	s.recordResponseTimes(timer, s.Options.WarmUp+s.MainRun.Wait().Duration)
	return nil
}

func executeUploadsAlone(ctx context.Context, s *Session) error {
	keySpace, err := s.newUploadLoad(ctx, scansPerUpload, nil)
	if err != nil {
		return err
	}
	return s.saturateWithUploads(ctx, keySpace, bench.Mix{bench.OperationBulk: 1})
}

// saturateWithUploads runs the main load in a closed loop, and waits for its end.
func (s *Session) saturateWithUploads(ctx context.Context, keySpace *Load, mix bench.Mix) (err error) {
	s.MainRun, err = keySpace.Start(ctx, bench.Load{
		Mix: mix, ConnectionCount: s.Options.ConnectionCount, WarmUp: s.Options.WarmUp, Duration: s.Options.Duration, RetryPolicy: uploadRetryPolicy,
		OnSecond: bench.NewTimelinePrinter(s.Options.Progress), MeasureCPU: bench.NewTotalCPUMeter(s.Cluster.GetCPUSeconds),
	})
	if err != nil {
		return err
	}
	return s.recordUploadRate(s.MainRun.Wait())
}
