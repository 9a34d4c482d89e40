package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"syncset/internal/timeutil"
	"syncset/internal/tools/bench"
)

const (
	searchWarmUp           = 10 * time.Second
	searchReadBackFraction = 0.01
	searchRequestsPerWrite = 1.2
)

func formatTrialName(number int) string { return fmt.Sprint("trial", number) }

// searchRate starts a trial on a new index for each of --search-rates, until all generators meet --search-p99.
func (m *machine) searchRate(ctx context.Context) error {
	for number := range m.searchRates {
		name := formatTrialName(number)
		if err := m.createIndex(ctx, name); err != nil {
			return err
		}
		start := announcement{StartTime: time.Now().Add(startDelay).Truncate(time.Second), GeneratorIndices: m.generators.listIndices()}
		if err := m.publishAnnouncement(ctx, name, start); err != nil {
			return err
		}
		trialContext, endTrial := context.WithCancel(ctx)
		go func() {
			if timeutil.SleepFor(trialContext, m.steadyDuration*2/3) {
				m.saveResponse(trialContext, m.createClusterClient(time.Minute).SelectEndpoint(0), profilePath, name+".pprof")
			}
		}()
		p99 := slices.Max(slices.Collect(maps.Values(m.waitForGenerators(ctx, name, start, m.steadyDuration+readBackTimeout))))
		endTrial()
		slog.Info("trial ended", "trial", name, "write_rate", m.searchRates[number], "p99", p99.String())
		if p99 <= m.searchP99 {
			return nil
		}
		if err := m.createClusterClient(setupTimeout).SendJSON(ctx, http.MethodDelete, "/"+name, nil, nil); err != nil {
			return err
		}
	}
	return errors.New("no rate of --search-rates met --search-p99")
}

// runTrials sends this generator's share of each trial that the operator starts.
func (m *machine) runTrials(ctx context.Context) error {
	gateways, err := m.startEmbeddedGateways()
	for number := 0; err == nil && number < len(m.searchRates); number++ {
		name := formatTrialName(number)
		var start announcement
		if start, err = m.waitForAnnouncement(ctx, name); err != nil {
			break
		}
		p99, trialError := m.runTrial(ctx, &embeddedDriver{gateways, name}, start.StartTime, m.searchRates[number])
		if logFailure(name, trialError) != nil {
			p99 = failedGeneratorLatency
		}
		err = m.publishAnnouncement(ctx, fmt.Sprint(name, "-", m.index), announcement{Latency: p99})
	}
	return err
}

// runTrial stops all generators once 1% of this one's planned requests have exceeded --search-p99.
func (m *machine) runTrial(ctx context.Context, driver *embeddedDriver, startTime time.Time, writeRate float64) (p99 time.Duration, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workload, err := bench.GetWorkload("peak")
	if err != nil {
		return 0, err
	}
	generator, err := bench.NewGenerator(ctx, driver, workload, 0)
	if err != nil {
		return 0, err
	}
	name, load := driver.indexName, m.getLoadShare(searchRequestsPerWrite*writeRate, m.generators.count, startTime, searchWarmUp, m.steadyDuration)
	if m.index == m.generators.first {
		load.MeasureCPU = driver.measureNodeCPU
	}
	var slowCount atomic.Int64
	maxSlowCount := int64(load.Rate * load.Duration.Seconds() / 100)
	load.OnLatency = func(latency time.Duration) {
		if latency > m.searchP99 && slowCount.Add(1) == maxSlowCount+1 {
			go func() { _ = logFailure(name, m.publishAnnouncement(ctx, name+"-stop", announcement{})) }()
		}
	}
	run, err := generator.Start(ctx, load)
	if err != nil {
		return 0, err
	}
	go func() {
		_, _ = m.waitForAnnouncement(ctx, name+"-stop") // It fails only after the run.
		run.Stop()
	}()
	result := run.Wait()
	err = errors.Join(generator.ReadBackSample(ctx, result, searchReadBackFraction), result.CheckCorrectness(),
		result.WriteFile(filepath.Join(m.outputDirectory, name+".json.gz")))
	slog.Info("load ended", "name", name, "summary", result.Summarize())
	return result.Sum(bench.AllSeries...).GetPercentile(99), err
}
