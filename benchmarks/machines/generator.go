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
	calibrationWarmUp, calibrationDuration = 5 * time.Second, 5 * time.Second
	fillTimeout, readBackTimeout           = 200 * time.Second, 240 * time.Second
	fillConnectionCount                    = 32
	loadThreadCount                        = 4
)

// keySpace is documents of one generator. The findings of its read-back go to result, the first of its runs, which is in fileName.
type keySpace struct {
	generator *bench.Generator
	result    *bench.Result
	fileName  string
}

type loadGenerator struct {
	*machine
	driver    *bench.HTTPDriver
	keySpaces map[bench.KeySpace]*keySpace
	// calibrationP90 is that of all classes.
	calibrationP90 time.Duration
}

func (m *machine) runGenerator(ctx context.Context) error {
	debug.SetGCPercent(400)
	if m.searchRates != nil {
		return m.runTrials(ctx)
	}
	g := &loadGenerator{machine: m, keySpaces: map[bench.KeySpace]*keySpace{}}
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
		if logFailure(step.name, step.runStep(ctx, start)) == nil {
			end.Latency = g.calibrationP90
		}
		if err := m.publishAnnouncement(ctx, fmt.Sprint(step.name, "-", m.index), end); err != nil {
			return err
		}
	}
	return nil
}

func (g *loadGenerator) addKeySpace(ctx context.Context, name bench.KeySpace, workload bench.Workload) error {
	generator, err := bench.NewGenerator(ctx, g.driver, workload, 0)
	if err == nil {
		g.keySpaces[name] = &keySpace{generator: generator}
	}
	return err
}

func formatResultName(step, className string) string { return step + "." + className + ".json.gz" }

func (g *loadGenerator) saveResult(space *keySpace, fileName string, result *bench.Result) error {
	if space.result == nil {
		space.result, space.fileName = result, fileName
	}
	slog.Info("load ended", "name", fileName, "summary", result.Summarize())
	return result.WriteFile(filepath.Join(g.outputDirectory, fileName))
}

// executeTraffic divides total among the classes whose key space exists, and returns their merged results. It stops early when stopContext ends.
func (g *loadGenerator) executeTraffic(ctx, stopContext context.Context, step string, total bench.Load) (*bench.Result, error) {
	runtime.GOMAXPROCS(loadThreadCount)
	defer runtime.SetDefaultGOMAXPROCS()
	classes := slices.DeleteFunc(bench.ListTrafficClasses(), func(class bench.TrafficClass) bool { return g.keySpaces[class.KeySpace] == nil })
	results := make([]*bench.Result, len(classes))
	var runs errgroup.Group
	for index, class := range classes {
		runs.Go(func() error {
			run, err := g.keySpaces[class.KeySpace].generator.Start(ctx, class.DivideLoad(total))
			if err == nil {
				defer context.AfterFunc(stopContext, func() { run.Stop() })()
				results[index] = run.Wait()
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	for index, class := range classes {
		if err := g.saveResult(g.keySpaces[class.KeySpace], formatResultName(step, class.Name), results[index]); err != nil {
			return nil, err
		}
	}
	return bench.MergeRuns(results...)
}

// getLoadShare returns one generator's part of rate and of the connections.
func (m *machine) getLoadShare(rate float64, generatorCount int, startTime time.Time, warmUp, duration time.Duration) bench.Load {
	return bench.Load{Rate: rate / float64(generatorCount), ConnectionCount: (m.connectionCount + generatorCount - 1) / generatorCount,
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
	load := g.getLoadShare(g.writeRate, g.generators.count-g.spareCount, start.StartTime, calibrationWarmUp, calibrationDuration)
	for name, workload := range bench.BuildTrafficWorkloads(load.Rate) {
		if err := g.addKeySpace(ctx, name, workload); err != nil {
			return err
		}
	}
	result, err := g.executeTraffic(ctx, ctx, "calibration", load)
	if err == nil {
		g.calibrationP90 = result.Sum(bench.AllSeries...).GetPercentile(90)
	}
	return err
}

func (g *loadGenerator) runFill(ctx context.Context, start announcement) error {
	const copyCount = 3
	workload, requestCount := bench.BuildFillWorkload(uint64(g.fillGigabytes * 1e9 * float64(g.nodes.count) / copyCount / float64(len(start.GeneratorIndices))))
	if requestCount == 0 {
		return nil
	}
	if err := g.addKeySpace(ctx, bench.KeySpaceCold, workload); err != nil {
		return err
	}
	load := bench.Load{ConnectionCount: fillConnectionCount, StartTime: start.StartTime, Duration: fillTimeout, RequestLimit: requestCount}
	load.RequestTimeout = 30 * time.Second
	space := g.keySpaces[bench.KeySpaceCold]
	result, err := space.generator.Execute(ctx, load)
	logCompletion("fill", formatMachineName(g.index), start.StartTime)
	if err != nil {
		return err
	}
	return g.saveResult(space, formatResultName("fill", "batches"), result)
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
	if _, err := g.executeTraffic(ctx, stopContext, "load", load); err != nil {
		return err
	}
	return g.readKeySpaces(ctx)
}

func (g *loadGenerator) readKeySpaces(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	defer logCompletion("read-back", formatMachineName(g.index), time.Now())
	var readers errgroup.Group
	for name, space := range g.keySpaces {
		if space.result == nil {
			continue
		}
		readers.Go(func() error {
			_ = logFailure(string(name), space.generator.ReadBack(ctx, space.result))
			slog.Info("read-back ended", "name", name, "document_count", space.result.ReadBackCount, "is_complete", space.result.IsReadBackComplete)
			return space.result.WriteFile(filepath.Join(g.outputDirectory, space.fileName))
		})
	}
	return readers.Wait()
}
