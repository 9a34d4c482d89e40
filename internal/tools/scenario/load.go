package scenario

import (
	"context"
	"errors"
	"time"

	"syncset/internal/tools/bench"
)

const (
	// MainWorkloadName is the bench workload of the main load: Zipf-skewed single writes and reads.
	MainWorkloadName = "peak"
	// UntilStopped is the bench.Load.Duration of a run that StopLoads ends.
	UntilStopped = 24 * time.Hour
)

// Interceptor makes one attempt in place of session.Execute. It is called concurrently.
type Interceptor func(session bench.Session, request *bench.Request, deadline time.Time) error

type interceptedDriver struct {
	bench.Driver
	intercept Interceptor
}

type interceptedSession struct {
	bench.Session
	intercept Interceptor
}

func (d interceptedDriver) Connect(endpointIndex int, deadline time.Time) (bench.Session, error) {
	session, err := d.Driver.Connect(endpointIndex, deadline)
	if err != nil {
		return nil, err
	}
	return interceptedSession{session, d.intercept}, nil
}

func (s interceptedSession) Execute(request *bench.Request, deadline time.Time) error {
	return s.intercept(s.Session, request, deadline)
}

// Load is a key space in IndexName. The session reads it back at the end.
type Load struct {
	Generator *bench.Generator
	runs      []*bench.Run
}

// NewLoad creates a key space whose clients use nodes, or else the gateways, or else all active nodes.
// intercept can be nil.
func (s *Session) NewLoad(ctx context.Context, workload bench.Workload, nodes processes, intercept Interceptor) (*Load, error) {
	if len(nodes) == 0 {
		nodes = s.Cluster.GetLoadTargets()
	}
	nodeClient, err := s.Cluster.GetClient(nodes...)
	if err != nil {
		return nil, err
	}
	var driver bench.Driver
	if driver, err = bench.NewHTTPDriver(ctx, nodeClient, bench.IndexOptions{Name: IndexName}); err != nil {
		return nil, err
	}
	if intercept != nil {
		driver = interceptedDriver{driver, intercept}
	}
	generator, err := bench.NewGenerator(ctx, driver, workload, 0)
	if err != nil {
		return nil, err
	}
	s.loads = append(s.loads, &Load{Generator: generator})
	return s.loads[len(s.loads)-1], nil
}

// Start begins a run whose violations fail the scenario.
func (l *Load) Start(ctx context.Context, load bench.Load) (*bench.Run, error) {
	run, err := l.Generator.Start(ctx, load)
	if err == nil {
		l.runs = append(l.runs, run)
	}
	return run, err
}

func (o *Options) buildMainLoad() bench.Load {
	return bench.Load{
		Rate: o.Rate, ConnectionCount: o.ConnectionCount, WarmUp: o.WarmUp, Duration: UntilStopped, OnSecond: bench.NewTimelinePrinter(o.Progress),
		RetryPolicy: bench.RetryPolicy{RequestTimeout: o.RequestTimeout},
	}
}

// MainLoadOptions customizes StartMainLoad. Every field is optional.
type MainLoadOptions struct {
	Nodes     processes
	Intercept Interceptor
	// Adjust can change the load, for example to set Classify.
	Adjust func(*bench.Load)
}

// StartMainLoad starts the load that the timeline shows, and returns after the warm-up and the baseline.
func (s *Session) StartMainLoad(ctx context.Context, options MainLoadOptions) error {
	workload, err := bench.GetWorkload(MainWorkloadName)
	if err != nil {
		return err
	}
	keySpace, err := s.NewLoad(ctx, workload, s.Cluster.GetLoadTargets(options.Nodes...), options.Intercept)
	if err != nil {
		return err
	}
	load := s.Options.buildMainLoad()
	load.MeasureCPU = bench.NewTotalCPUMeter(s.Cluster.GetCPUSeconds)
	if options.Adjust != nil {
		options.Adjust(&load)
	}
	if s.MainRun, err = keySpace.Start(ctx, load); err != nil {
		return err
	}
	return SleepFor(ctx, time.Until(s.MainRun.GetStartTime().Add(s.Options.Baseline)))
}

// SetNodesFailed tells the main load that nodes are about to fail, or serve again. Their clients are
// reported apart from those of surviving nodes.
func (s *Session) SetNodesFailed(nodes processes, isFailed bool) (err error) {
	if s.Options.Cluster.GatewayCount > 0 {
		return nil // No client is connected to a node.
	}
	for _, node := range nodes {
		err = errors.Join(err, s.MainRun.SetNodeFailed(node.URL, isFailed))
	}
	return err
}

// StopLoads ends all runs and waits for their requests. It can be called repeatedly.
func (s *Session) StopLoads() {
	for _, load := range s.loads {
		for _, run := range load.runs {
			run.Stop()
		}
	}
}

// FinishLoads lets the loads run for another baseline, and stops them.
func (s *Session) FinishLoads(ctx context.Context) error {
	defer s.StopLoads()
	return SleepFor(ctx, s.Options.Baseline)
}

// GetSecond returns the second of the main load's timeline that contains moment.
func (s *Session) GetSecond(moment time.Time) int {
	return int(moment.Sub(s.MainRun.GetStartTime()) / time.Second)
}

// SumBetween aggregates the stopped main load from the second of start up to but excluding that of end.
func (s *Session) SumBetween(start, end time.Time, seriesNames ...string) *bench.Statistics {
	return s.MainRun.Wait().SumRange(s.GetSecond(start), s.GetSecond(end), seriesNames...)
}

// buildTimeline returns the result of the stopped main load, including the runs that started with it.
func (s *Session) buildTimeline() (*bench.Result, error) {
	mainResult := s.MainRun.Wait()
	if len(s.parallelRuns) == 0 {
		return mainResult, nil
	}
	merged, err := bench.MergeRuns(collectResults(append([]*bench.Run{s.MainRun}, s.parallelRuns...))...)
	if err == nil {
		merged.IsReadBackComplete = mainResult.IsReadBackComplete
	}
	return merged, err
}

func collectResults(runs []*bench.Run) (results []*bench.Result) {
	for _, run := range runs {
		results = append(results, run.Wait())
	}
	return results
}

// readBackLoads checks every key space. The main load's result receives the read-back's findings.
func (s *Session) readBackLoads(ctx context.Context) (err error) {
	if s.MainRun == nil {
		return nil
	}
	result, readCount := s.MainRun.Wait(), uint64(0)
	for _, load := range s.loads {
		if err := load.Generator.ReadBack(ctx, result); err != nil {
			return err
		}
		readCount += result.ReadBackCount
		for _, run := range load.runs {
			if run != s.MainRun {
				err = errors.Join(err, run.Wait().CheckCorrectness())
			}
		}
	}
	result.ReadBackCount = readCount
	return err
}
