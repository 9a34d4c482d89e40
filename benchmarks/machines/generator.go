package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/timeutil"
	"syncset/internal/tools/bench"
)

const (
	requestsPerWrite                       = 1.2
	calibrationWarmUp, calibrationDuration = 5 * time.Second, 5 * time.Second
	fillDocumentSize, fillBulkSize         = 2000, 500
	// The fill's first part, which will expire, is at most half of it. fillGap separates it from the second part,
	// and the operator extends the retention when the middle of that gap has reached it.
	expiringFillDuration, fillGap, retainedFillTimeout = 25 * time.Second, 4 * time.Second, 90 * time.Second
	readBackTimeout                                    = 150 * time.Second
	loadThreadCount                                    = 3
)

// keySpace is the documents of one step of one generator. They either all stay, or may all expire.
type keySpace struct {
	name      string
	generator *bench.Generator
	result    *bench.Result
}

type loadGenerator struct {
	*machine
	driver    *bench.HTTPDriver
	keySpaces []keySpace
}

func (m *machine) runGenerator(ctx context.Context) error {
	debug.SetGCPercent(400)
	if m.searchRates != nil {
		return m.runTrials(ctx)
	}
	g := &loadGenerator{machine: m}
	for _, step := range []struct {
		name    string
		runStep func(context.Context, announcement) error
	}{{"calibration", g.runCalibration}, {"fill", g.runFill}, {"load", g.runLoad}} {
		start, err := m.waitForAnnouncement(ctx, step.name)
		if err != nil {
			return err
		} else if !slices.Contains(start.GeneratorIndices, m.index) {
			return g.readKeySpaces(ctx)
		}
		end := announcement{Latency: failedGeneratorLatency}
		if logFailure(step.name, step.runStep(ctx, start)) == nil && len(g.keySpaces) > 0 {
			end.Latency = g.keySpaces[0].result.Sum(bench.AllSeries...).GetPercentile(90)
		}
		if err := m.publishAnnouncement(ctx, fmt.Sprint(step.name, "-", m.index), end); err != nil {
			return err
		}
	}
	return nil
}

// executeLoad runs load on a new key space. It stops early when stopContext ends.
func (g *loadGenerator) executeLoad(ctx, stopContext context.Context, name string, load bench.Load) error {
	workload, err := bench.GetWorkload("peak")
	if err != nil {
		return err
	}
	if load.Rate > 0 {
		runtime.GOMAXPROCS(loadThreadCount)
		defer runtime.SetDefaultGOMAXPROCS()
	} else {
		workload.Mix, workload.DocumentSize, workload.BulkSize, workload.Skew = bench.Mix{bench.OperationBulk: 1}, fillDocumentSize, fillBulkSize, 0
	}
	generator, err := bench.NewGenerator(ctx, g.driver, workload, 0)
	if err != nil {
		return err
	}
	run, err := generator.Start(ctx, load)
	if err != nil {
		return err
	}
	defer context.AfterFunc(stopContext, func() { run.Stop() })()
	g.keySpaces = append(g.keySpaces, keySpace{name, generator, run.Wait()})
	slog.Info("load ended", "name", name, "summary", run.Wait().Summarize())
	return run.Wait().WriteFile(filepath.Join(g.outputDirectory, name+".json.gz"))
}

func (m *machine) getLoadShare(writeRate float64, generatorCount int, startTime time.Time, warmUp, duration time.Duration) bench.Load {
	return bench.Load{Rate: requestsPerWrite * writeRate / float64(generatorCount), ConnectionCount: (m.connectionCount + generatorCount - 1) / generatorCount,
		IsConnectionPool: true, StartTime: startTime, WarmUp: warmUp, Duration: duration}
}

// runCalibration sends the share that this generator gets if all spares are dropped.
func (g *loadGenerator) runCalibration(ctx context.Context, start announcement) error {
	gateway := g.createLocalClient("generator", gatewayPort)
	err := timeutil.RetryUntilSuccess(ctx, pollInterval, func(ctx context.Context) (err error) {
		g.driver, err = bench.NewHTTPDriver(ctx, gateway, bench.IndexOptions{Name: indexName})
		return err
	})
	if err != nil {
		return err
	}
	return g.executeLoad(ctx, ctx, "calibration", g.getLoadShare(g.writeRate, g.generators.count-g.spareCount, start.StartTime, calibrationWarmUp, calibrationDuration))
}

func (g *loadGenerator) runFill(ctx context.Context, start announcement) error {
	const copyCount = 3
	requestCount := int64(g.fillGigabytes * 1e9 * float64(g.nodes.count) / copyCount / fillDocumentSize / fillBulkSize / float64(len(start.GeneratorIndices)))
	if requestCount < 2 {
		return nil
	}
	gapTime := start.StartTime.Add(expiringFillDuration)
	load := bench.Load{ConnectionCount: 32, Duration: max(time.Until(gapTime), time.Millisecond), RequestLimit: requestCount / 2}
	load.RequestTimeout = 30 * time.Second
	if err := g.executeLoad(ctx, ctx, "expiring-fill", load); err != nil {
		return err
	}
	timeutil.SleepFor(ctx, time.Until(gapTime.Add(fillGap)))
	load.Duration, load.RequestLimit = retainedFillTimeout, requestCount-int64(g.keySpaces[len(g.keySpaces)-1].result.Sum(bench.AllSeries...).OperationCount/fillBulkSize)
	return g.executeLoad(ctx, ctx, "retained-fill", load)
}

func (g *loadGenerator) runLoad(ctx context.Context, start announcement) error {
	lastPhase, end := start.Phases[len(start.Phases)-2], start.Phases[len(start.Phases)-1]
	stopContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	go func() {
		timeutil.SleepFor(stopContext, time.Until(lastPhase.StartTime.Add(faultInterval)))
		_, _ = g.waitForAnnouncement(stopContext, "stop") // It fails only after stopLoad.
		stopLoad()
	}()
	load := g.getLoadShare(g.writeRate, len(start.GeneratorIndices), start.StartTime, warmUpDuration, end.StartTime.Sub(start.Phases[0].StartTime))
	if err := g.executeLoad(ctx, stopContext, "load", load); err != nil {
		return err
	}
	return g.readKeySpaces(ctx)
}

func (g *loadGenerator) readKeySpaces(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	var readers errgroup.Group
	for _, space := range g.keySpaces {
		readers.Go(func() error { return g.readKeySpace(ctx, space) })
	}
	return readers.Wait()
}

// readKeySpace reads every document, or a sample if they have outlived the retention. A missing one then counts as expired.
func (g *loadGenerator) readKeySpace(ctx context.Context, space keySpace) error {
	if g.fillGigabytes > 0 && (space.name == "calibration" || space.name == "expiring-fill") {
		lostCount := space.result.Violations.Lost
		_ = logFailure(space.name, space.generator.ReadBackSample(ctx, space.result, 0.01))
		slog.Info("expiry sampled", "name", space.name, "expired_count", space.result.Violations.Lost-lostCount)
		space.result.Violations.Lost = lostCount
	} else {
		_ = logFailure(space.name, space.generator.ReadBack(ctx, space.result)) // The result says whether it is complete.
	}
	slog.Info("read-back ended", "name", space.name, "document_count", space.result.ReadBackCount)
	return space.result.WriteFile(filepath.Join(g.outputDirectory, space.name+".json.gz"))
}
