package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/timeutil"
)

const (
	maxConnectionCount = 1_000_000
	maxRate            = 100_000_000
	connectConcurrency = 64
	// minPacerSleep limits the pacer's wake-ups. It delays a request by at most this much, which
	// counts as latency.
	minPacerSleep = 100 * time.Microsecond
	// maxPacerSleep is how late the pacer can notice Run.Stop.
	maxPacerSleep = 50 * time.Millisecond
)

// Load describes one run.
type Load struct {
	// Mix, if set, replaces the workload's.
	Mix Mix
	// Rate is the mean number of requests per second, with Poisson arrivals that do not wait for
	// responses. With zero, every connection sends its next request when the last one ends.
	Rate            float64
	ConnectionCount int
	// IsConnectionPool sends each scheduled request on the idle connection that was used last, as an application's
	// pool does. Otherwise requests rotate over all connections, like those of separate devices.
	IsConnectionPool bool
	// WarmUp precedes Duration. Its answers are checked but not timed.
	WarmUp, Duration time.Duration
	// RequestLimit, if set, ends the run early after this many requests, including the warm-up's.
	RequestLimit int64
	// StartTime, if set, is when the warm-up begins.
	StartTime time.Time
	// RetryPolicy's zero timeouts select those of DefaultRetryPolicy.
	RetryPolicy
	// MeasureCPU, if set, is called at both ends of the measured interval.
	MeasureCPU CPUMeter
	// Classify, if set, names the group of each single-document request from its routing key, or
	// returns "". Groups get their own latency series. It is called concurrently.
	Classify func(routingKey []byte) string
	// FindEndpoint, if set, returns the index of the endpoint that gets the first attempt of a request
	// for one shard. The clients then share their connections. See HTTPDriver.StartRouter.
	FindEndpoint func(routingKey []byte) (endpointIndex int, isFound bool)
	// OnSecond, if set, receives each second of the timeline shortly after it ends.
	OnSecond func(TimelinePoint)
	// OnLatency, if set, receives the latency of each measured request. It is called concurrently.
	OnLatency func(time.Duration)
}

// CPUMeter returns cumulative server CPU seconds by process name.
type CPUMeter func(context.Context) (map[string]float64, error)

// NewTotalCPUMeter adapts a function that sums all processes, such as devcluster.Cluster.GetCPUSeconds.
func NewTotalCPUMeter(getTotal func() (float64, error)) CPUMeter {
	return func(context.Context) (map[string]float64, error) {
		seconds, err := getTotal()
		return map[string]float64{"total": seconds}, err
	}
}

// Validate checks every field. Its errors name the command-line flags.
func (l *Load) Validate() error {
	switch {
	case !(l.Rate >= 0 && l.Rate <= maxRate):
		return fmt.Errorf("--rate is %g, expected 0 to %d", l.Rate, maxRate)
	case l.ConnectionCount < 1 || l.ConnectionCount > maxConnectionCount:
		return fmt.Errorf("--connections is %d, expected 1 to %d", l.ConnectionCount, maxConnectionCount)
	case l.Duration <= 0:
		return fmt.Errorf("--duration is %s, expected a positive duration", l.Duration)
	case l.WarmUp < 0 || l.RequestTimeout < 0 || l.OperationTimeout < 0 || l.RequestLimit < 0:
		return errors.New("--warm-up, --request-timeout, --operation-timeout and --requests must not be negative")
	case l.Mix != nil:
		return l.Mix.validateWeights()
	}
	return nil
}

// Run is a load in progress. Its methods are safe for concurrent use.
type Run struct {
	generator *Generator
	load      Load
	sampler   operationSampler
	checker   *checker
	endpoints *endpointSet
	recorder  *recorder
	// The measured interval.
	startTime, endTime time.Time

	requestCount atomic.Int64
	stopLoad     context.CancelFunc
	finished     chan struct{}
}

// Execute is Start followed by Wait.
func (g *Generator) Execute(ctx context.Context, load Load) (*Result, error) {
	run, err := g.Start(ctx, load)
	if err != nil {
		return nil, err
	}
	return run.Wait(), ctx.Err()
}

// Start opens the connections and starts the load. When ctx ends, requests are no longer retried.
func (g *Generator) Start(ctx context.Context, load Load) (*Run, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	if load.Mix == nil {
		load.Mix = g.writeTracker.workload.Mix
	}
	if err := g.writeTracker.workload.validateMix(load.Mix); err != nil {
		return nil, err
	}
	load.RequestTimeout = cmp.Or(load.RequestTimeout, DefaultRetryPolicy.RequestTimeout)
	load.OperationTimeout = cmp.Or(load.OperationTimeout, DefaultRetryPolicy.OperationTimeout)
	ctx, cancel := context.WithCancel(ctx)
	r := &Run{generator: g, load: load, sampler: newOperationSampler(load.Mix), checker: g.createChecker(), finished: make(chan struct{})}
	clients := g.createClients(ctx, load.ConnectionCount, load.RetryPolicy, r.checker)
	r.endpoints = clients[0].endpoints
	for _, client := range clients {
		client.findEndpoint = load.FindEndpoint
	}
	closeClients := func() {
		cancel()
		for _, client := range clients {
			client.closeSession()
		}
		for _, target := range r.endpoints.endpoints {
			target.closeIdleSessions()
		}
	}
	err := connectClients(ctx, clients)
	now := time.Now()
	delay := time.Duration(0)
	if !load.StartTime.IsZero() {
		if delay = load.StartTime.Sub(now); err == nil && delay < -load.WarmUp {
			err = fmt.Errorf("the clients were connected %s after the measurement should have started; choose a later --start-at", -delay-load.WarmUp)
		}
	}
	if err != nil {
		closeClients()
		return nil, err
	}
	r.startTime = now.Add(delay + load.WarmUp)
	r.endTime = r.startTime.Add(load.Duration)
	r.recorder = newRecorder(r.startTime, &Result{FormatVersion: resultFormatVersion, Seeds: []uint64{g.seed}, StartTime: r.startTime.UTC(),
		OfferedRate: load.Rate, ConnectionCount: load.ConnectionCount, AreHistoriesChecked: r.checker.isLinearizable})
	loadContext, stopLoad := context.WithCancel(ctx)
	r.stopLoad = stopLoad
	go func() {
		defer close(r.finished)
		defer closeClients()
		r.driveClients(ctx, loadContext, clients, now.Add(max(0, delay)))
	}()
	return r, nil
}

// connectClients fails if a serving node refuses a connection, or if no node serves.
func connectClients(ctx context.Context, clients []*loadClient) error {
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, client := range clients {
		group.Go(func() error {
			if client.home.isDown.Load() || ctx.Err() != nil {
				return ctx.Err()
			}
			err := client.openSession(time.Now().Add(batchRetryPolicy.RequestTimeout))
			if err == nil {
				return nil
			}
			probe := client.endpoints.reportFailure(client.home)
			<-probe.decided
			isLocalLimit := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
			if isLocalLimit || !probe.isNodeFailed || client.endpoints.findAvailable(0).isDown.Load() {
				return fmt.Errorf("open %d connections: %w", len(clients), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *Run) driveClients(ctx, loadContext context.Context, clients []*loadClient, firstTime time.Time) {
	var observers, senders sync.WaitGroup
	observerContext, stopObservers := context.WithCancel(ctx)
	var startCPU map[string]float64
	var cpuError error
	observers.Go(func() { r.recorder.publishSeconds(observerContext, r.load.OnSecond) })
	observers.Go(func() {
		if timeutil.SleepFor(observerContext, time.Until(r.startTime)) && r.load.MeasureCPU != nil {
			startCPU, cpuError = r.load.MeasureCPU(ctx)
		}
	})

	timeutil.SleepFor(loadContext, time.Until(firstTime))
	idle := newIdleClients(r.load.IsConnectionPool)
	for _, client := range clients {
		inbox := make(chan time.Time, 1)
		idle.addInbox(inbox)
		senders.Go(func() {
			if r.load.Rate > 0 {
				for scheduledTime := range inbox {
					r.sendRequest(ctx, client, scheduledTime)
					idle.addInbox(inbox)
				}
				return
			}
			for now := time.Now(); r.admitRequest(loadContext, now); now = time.Now() {
				r.sendRequest(ctx, client, now)
			}
		})
	}
	if r.load.Rate > 0 {
		r.paceArrivals(loadContext, idle, firstTime)
	}
	for range clients {
		close(idle.takeInbox())
	}
	senders.Wait()
	elapsed := time.Since(r.startTime)
	stopObservers()
	observers.Wait()

	result := r.recorder.result
	if startCPU != nil && cpuError == nil {
		result.ServerCPUSeconds, cpuError = measureCPUSince(ctx, r.load.MeasureCPU, startCPU)
	}
	r.recorder.finishRecording(max(0, elapsed), r.load.OnSecond)
	if cpuError != nil {
		result.Warnings = append(result.Warnings, "server CPU time is not reported: "+cpuError.Error())
	}
	result.Violations = r.checker.violations
}

func measureCPUSince(ctx context.Context, measure CPUMeter, start map[string]float64) (float64, error) {
	end, err := measure(ctx)
	if err != nil {
		return 0, err
	}
	total := 0.0
	for name, seconds := range start {
		if end[name] < seconds {
			return 0, fmt.Errorf("%s restarted or did not answer", name)
		}
	}
	for name, seconds := range end {
		if _, isKnown := start[name]; !isKnown {
			return 0, fmt.Errorf("%s did not answer at the start", name)
		}
		total += seconds - start[name]
	}
	return total, nil
}

func (r *Run) admitRequest(loadContext context.Context, scheduledTime time.Time) bool {
	return scheduledTime.Before(r.endTime) && loadContext.Err() == nil &&
		(r.load.RequestLimit == 0 || r.requestCount.Add(1) <= r.load.RequestLimit)
}

// paceArrivals blocks while all connections are busy, but the schedule does not shift: the wait for
// a connection is part of the latency.
func (r *Run) paceArrivals(loadContext context.Context, idle *idleClients, scheduledTime time.Time) {
	random, timer := r.generator.createRandom(), newPreciseTimer()
	defer timer.closeTimer()
	for {
		gap := min(random.ExpFloat64()/r.load.Rate, r.endTime.Sub(scheduledTime).Seconds()+1)
		scheduledTime = scheduledTime.Add(time.Duration(gap * float64(time.Second)))
		if !scheduledTime.Before(r.endTime) {
			timeutil.SleepFor(loadContext, time.Until(r.endTime))
			return
		}
		for delay := time.Until(scheduledTime); delay > 0 && loadContext.Err() == nil; delay = time.Until(scheduledTime) {
			timer.sleepFor(min(max(delay, minPacerSleep), maxPacerSleep))
		}
		if !r.admitRequest(loadContext, scheduledTime) {
			return
		}
		idle.takeInbox() <- scheduledTime
	}
}

func (r *Run) sendRequest(ctx context.Context, client *loadClient, scheduledTime time.Time) {
	sample := sample{scheduledTime: scheduledTime, sendDelay: time.Since(scheduledTime)}
	request := requestPool.Get().(*Request)
	defer requestPool.Put(request)
	r.generator.writeTracker.buildRequest(request, r.sampler.drawOperation(client.random), client.random)
	sample.isWrite = request.Action.IsWrite()
	if r.load.Classify != nil && !request.IsBatch {
		sample.group = r.load.Classify(request.getRoutingKey())
	}
	sample.execution = client.executeRequest(ctx, request, scheduledTime)
	if !scheduledTime.Before(r.startTime) && ctx.Err() == nil {
		r.recorder.recordSample(sample)
		if r.load.OnLatency != nil {
			r.load.OnLatency(time.Since(scheduledTime))
		}
	}
}

// GetStartTime returns the start of the measured interval, which is second 0 of the timeline.
func (r *Run) GetStartTime() time.Time { return r.startTime }

// AddAnnotation marks the present moment on the timeline.
func (r *Run) AddAnnotation(text string) { r.recorder.addAnnotation(text) }

// SetNodeFailed declares that the node at endpoint is about to fail, or serves again. Requests that
// it receives in between count as those of a failed node's clients. Without a declaration, a request
// counts so if its first attempt got no response and the node then failed a probe.
func (r *Run) SetNodeFailed(endpoint string, isFailed bool) error {
	index := slices.Index(r.generator.driver.GetEndpoints(), endpoint)
	if index < 0 {
		return fmt.Errorf("%q is not an endpoint of this run", endpoint)
	}
	epoch := &r.endpoints.endpoints[index].faultEpoch
	if current := epoch.Load(); (current%2 == 1) != isFailed {
		epoch.CompareAndSwap(current, current+1)
	}
	return nil
}

// Stop ends the load before Load.Duration, and then behaves like Wait.
func (r *Run) Stop() *Result {
	r.stopLoad()
	return r.Wait()
}

// Wait returns the result once every request has ended. Generator.ReadBack completes it.
func (r *Run) Wait() *Result {
	<-r.finished
	return r.recorder.result
}
