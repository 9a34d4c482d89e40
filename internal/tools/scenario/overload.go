package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"syncset/internal/tools/bench"
)

const (
	// capacityConnectionCount closed-loop clients saturate the cluster without making it refuse.
	capacityConnectionCount = 1024
	overloadFactor          = 2
	sustainedLoadFactor     = 0.8
	burstDurationDivisor    = 12
	hotShardWorkloadName    = "hot-key"
)

// ErrNotRecovered fails a run in which requests still took a second or more at the end.
var ErrNotRecovered = errors.New("the backlog did not drain")

func init() {
	definitions = append(definitions,
		&Definition{Name: "overload", Description: "Offer twice the measured capacity for --duration; clients drop refused requests",
			AdjustDefaults: func(o *Options) { o.selectSmallCluster(); o.ConnectionCount, o.Duration = 12_000, 15*time.Second },
			Execute:        func(ctx context.Context, s *Session) error { return s.offerOverload(ctx, MainWorkloadName, nil) }},
		&Definition{Name: "secure-overload", Description: "As overload, with TLS and authentication",
			AdjustDefaults: func(o *Options) { o.selectSmallCluster(); o.ConnectionCount, o.Duration = 12_000, 15*time.Second },
			Prepare:        func(o *Options) (func() error, error) { return nil, o.Cluster.EnableSecurity() },
			Execute:        func(ctx context.Context, s *Session) error { return s.offerOverload(ctx, MainWorkloadName, nil) }},
		&Definition{Name: "hot-shard", Description: "Offer one shard twice its measured capacity for --duration, beside --rate on all shards",
			AdjustDefaults: func(o *Options) {
				o.selectSmallCluster()
				o.Rate, o.ConnectionCount, o.Duration = 1000, 12_000, 15*time.Second
			},
			Execute: executeHotShard},
		&Definition{Name: "sustained-load", Description: "Offer 80% of the measured capacity for --duration, and count evictions",
			AdjustDefaults: func(o *Options) { o.selectSmallCluster(); o.Duration = 10 * time.Minute },
			Execute:        executeSustainedLoad},
		&Definition{Name: "burst", Description: "As sustained-load, but the requests of the first twelfth of --duration are sent all at once",
			AdjustDefaults: func(o *Options) { o.selectSmallCluster(); o.Duration = time.Minute },
			Execute:        executeBurst},
		&Definition{Name: "cluster-pause", Description: "Pause every process of a secure cluster for --duration, so that all clients reconnect",
			AdjustDefaults: func(o *Options) {
				o.selectSmallCluster()
				o.Rate, o.ConnectionCount, o.Duration = 6000, 15_000, 7*time.Second
			},
			Prepare: func(o *Options) (func() error, error) { return nil, o.Cluster.EnableSecurity() },
			Execute: executeClusterPause},
	)
}

// selectSmallCluster is the size of scenarios that saturate the cluster or wait for its data.
func (o *Options) selectSmallCluster() {
	o.Cluster.NodeCount, o.Cluster.RackCount, o.Cluster.ControllerCount = 6, 3, 3
	o.ShardCount, o.Rate, o.ConnectionCount = 24, 3000, 3000
}

// measureCapacity returns the operations per second of closed-loop clients over Options.Baseline.
func (s *Session) measureCapacity(ctx context.Context, keySpace *Load, figureName string, warmUp time.Duration) (float64, error) {
	run, err := keySpace.Start(ctx, bench.Load{
		ConnectionCount: min(capacityConnectionCount, s.Options.ConnectionCount), WarmUp: warmUp, Duration: s.Options.Baseline,
	})
	if err != nil {
		return 0, err
	}
	summary := run.Wait().Summarize()
	fmt.Fprintf(s.Options.Progress, "%s: %.0f operations per second, p99 %.1f ms\n", figureName, summary.Throughput, summary.P99MS)
	s.RecordMetric(figureName+"_per_second", summary.Throughput)
	s.RecordMetric(figureName+"_errors", float64(summary.ErrorCount))
	return summary.Throughput, ctx.Err()
}

// recordFinalCapacity shows how far the capacity has drifted, with the index's size or the host's other load.
func (s *Session) recordFinalCapacity(ctx context.Context, keySpace *Load) error {
	_, err := s.measureCapacity(ctx, keySpace, "final_capacity", 0)
	return err
}

// runAtCapacityFactor measures the capacity for a workload, and then runs the main load at factor
// times that rate for Options.Duration. onStart can be nil.
func (s *Session) runAtCapacityFactor(ctx context.Context, keySpace *Load, factor float64, onStart func() error) (*bench.Result, error) {
	before, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	capacity, err := s.measureCapacity(ctx, keySpace, "capacity", s.Options.WarmUp)
	if err != nil {
		return nil, err
	}
	load := s.Options.buildMainLoad()
	load.Rate, load.WarmUp, load.Duration, load.DropsOverloaded = max(1, factor*capacity), 0, s.Options.Duration, factor > 1
	load.MeasureCPU = bench.NewTotalCPUMeter(s.Cluster.GetCPUSeconds)
	if s.MainRun, err = keySpace.Start(ctx, load); err != nil {
		return nil, err
	}
	s.AddAnnotation("%g x %.0f per second", factor, capacity)
	if onStart != nil {
		if err := onStart(); err != nil {
			return nil, err
		}
	}
	result := s.MainRun.Wait()
	s.RecordMetric("goodput_ratio", result.Summarize().Throughput/capacity)
	if _, _, err := s.recordChanges(ctx, before, s.MainRun.GetStartTime()); err != nil {
		return nil, err
	}
	return result, s.recordPeakMemory()
}

func (s *Session) newNamedLoad(ctx context.Context, workloadName string, intercept Interceptor) (*Load, error) {
	workload, err := bench.GetWorkload(workloadName)
	if err != nil {
		return nil, err
	}
	return s.NewLoad(ctx, workload, nil, intercept)
}

// responseTimer times answered and refused attempts separately, from their send times.
type responseTimer struct {
	mutex             sync.Mutex
	answered, refused *hdrhistogram.Histogram
}

func (t *responseTimer) resetHistograms() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answered, t.refused = hdrhistogram.New(1, time.Minute.Microseconds(), 2), hdrhistogram.New(1, time.Minute.Microseconds(), 2)
}

func (t *responseTimer) timeAttempt(session bench.Session, request *bench.Request, deadline time.Time) error {
	startTime := time.Now()
	if err := session.Execute(request, deadline); err != nil {
		return err
	}
	latency := min(time.Since(startTime), time.Minute)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if request.Items[0].Outcome == bench.OutcomeOverloaded {
		return t.refused.RecordValue(latency.Microseconds())
	}
	return t.answered.RecordValue(latency.Microseconds())
}

// offerOverload calls onStart, which can be nil, when the overload begins.
func (s *Session) offerOverload(ctx context.Context, workloadName string, onStart func() error) error {
	timer := &responseTimer{}
	timer.resetHistograms()
	keySpace, err := s.newNamedLoad(ctx, workloadName, timer.timeAttempt)
	if err != nil {
		return err
	}
	result, err := s.runAtCapacityFactor(ctx, keySpace, overloadFactor, func() error {
		if timer.resetHistograms(); onStart == nil {
			return nil
		}
		return onStart()
	})
	if err != nil {
		return err
	}
	s.recordResponseTimes(timer, result.Duration)
	return s.recordFinalCapacity(ctx, keySpace)
}

func (s *Session) recordResponseTimes(timer *responseTimer, duration time.Duration) {
	for name, histogram := range map[string]*hdrhistogram.Histogram{"answered": timer.answered, "refused": timer.refused} {
		s.RecordMetric(name+"_per_second", float64(histogram.TotalCount())/duration.Seconds())
		s.RecordDuration(name+"_p50_ms", time.Duration(histogram.ValueAtPercentile(50))*time.Microsecond)
		s.RecordDuration(name+"_p99_ms", time.Duration(histogram.ValueAtPercentile(99))*time.Microsecond)
	}
}

func executeHotShard(ctx context.Context, s *Session) error {
	keySpace, err := s.newNamedLoad(ctx, MainWorkloadName, nil)
	if err != nil {
		return err
	}
	var otherRun *bench.Run
	err = s.offerOverload(ctx, hotShardWorkloadName, func() (err error) {
		otherRun, err = keySpace.Start(ctx, bench.Load{
			Rate: s.Options.Rate, ConnectionCount: min(capacityConnectionCount, s.Options.ConnectionCount), Duration: s.Options.Duration,
			RetryPolicy: bench.RetryPolicy{DropsOverloaded: true},
		})
		return err
	})
	if err != nil {
		return err
	}
	other := otherRun.Wait().Sum(bench.AllSeries...)
	s.RecordMetric("other_refused_percent", 100*float64(other.AbandonedCount)/float64(other.AbandonedCount+other.OperationCount))
	s.RecordDuration("other_p99_ms", other.GetPercentile(99))
	return nil
}

func executeSustainedLoad(ctx context.Context, s *Session) error {
	keySpace, err := s.newNamedLoad(ctx, MainWorkloadName, nil)
	if err != nil {
		return err
	}
	if _, err := s.runAtCapacityFactor(ctx, keySpace, sustainedLoadFactor, nil); err != nil {
		return err
	}
	return s.recordFinalCapacity(ctx, keySpace)
}

// executeBurst fails the run if the backlog outlasts the load.
func executeBurst(ctx context.Context, s *Session) error {
	var pauseMutex sync.RWMutex
	keySpace, err := s.newNamedLoad(ctx, MainWorkloadName, func(session bench.Session, request *bench.Request, deadline time.Time) error {
		timeout := time.Until(deadline)
		pauseMutex.RLock()
		deadline = time.Now().Add(timeout)
		pauseMutex.RUnlock()
		return session.Execute(request, deadline)
	})
	if err != nil {
		return err
	}
	var resumeTime time.Time
	_, err = s.runAtCapacityFactor(ctx, keySpace, sustainedLoadFactor, func() error {
		pauseMutex.Lock()
		defer pauseMutex.Unlock()
		err := SleepFor(ctx, s.Options.Duration/burstDurationDivisor)
		resumeTime = s.AddAnnotation("clients resume")
		return err
	})
	if err != nil {
		return err
	}
	s.recoveryError = fmt.Errorf("%w within --duration=%s", ErrNotRecovered, s.Options.Duration)
	for second := s.GetSecond(resumeTime); second < int(s.Options.Duration.Seconds()); second++ {
		if sum := s.MainRun.Wait().SumRange(second, second+1, bench.AllSeries...); sum.OperationCount > 0 && sum.LongestWait < time.Second {
			s.RecordMetric("recovery_seconds", float64(second-s.GetSecond(resumeTime)))
			s.recoveryError = nil
			break
		}
	}
	return s.recordFinalCapacity(ctx, keySpace)
}

// executeClusterPause ends after twice Options.Baseline without a request that took a second. It fails the
// run if that has not happened within Options.DrainTimeout.
func executeClusterPause(ctx context.Context, s *Session) error {
	before, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	var lastSlowSecond, lastSecond atomic.Int64
	err = s.StartMainLoad(ctx, MainLoadOptions{Adjust: func(load *bench.Load) {
		printSecond := load.OnSecond
		load.OnSecond = func(point bench.TimelinePoint) {
			if printSecond(point); point.WriteCount == 0 || max(point.LongestWait, point.FailedNodeLongestWait) >= time.Second {
				lastSlowSecond.Store(int64(point.Second))
			}
			lastSecond.Store(int64(point.Second))
		}
	}})
	if err != nil {
		return err
	}
	s.AddAnnotation("all processes pause")
	for _, process := range s.Cluster.GetProcesses() {
		err = errors.Join(err, process.Pause())
	}
	err = errors.Join(err, SleepFor(ctx, s.Options.Duration))
	for _, process := range s.Cluster.GetProcesses() {
		err = errors.Join(err, process.Resume())
	}
	if err != nil {
		return err
	}
	resumeSecond := int64(s.GetSecond(s.AddAnnotation("all processes resume")))
	var drainedSecond int64
	drainContext, cancel := context.WithTimeout(ctx, s.Options.DrainTimeout)
	defer cancel()
	drainError := WaitUntil(drainContext, "the backlog to drain", statusPollInterval, func(context.Context) (bool, error) {
		drainedSecond = max(resumeSecond, lastSlowSecond.Load()+1)
		return time.Duration(lastSecond.Load()+1-drainedSecond)*time.Second >= 2*s.Options.Baseline, nil
	})
	if drainError == nil {
		s.RecordMetric("recovery_seconds", float64(drainedSecond-resumeSecond))
	} else {
		s.recoveryError = fmt.Errorf("%w within %s of the pause's end", ErrNotRecovered, s.Options.DrainTimeout)
	}
	_, _, err = s.recordChanges(ctx, before, s.MainRun.GetStartTime())
	return errors.Join(err, s.recordPeakMemory())
}
