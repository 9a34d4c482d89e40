package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"syncset/internal/tools/bench"
)

// row is one line of the result table.
type row struct {
	name      string
	operation bench.Operation
	// isLatency selects an open-loop run that is scored by p99. Other rows saturate, and are scored
	// by operations per server CPU-second.
	isLatency bool
	// isRouted sends each request to its primary. Otherwise a client of syncset or OpenSearch uses any node.
	isRouted bool
	// The ratios to the best of peerNames that syncset must reach, and aims for.
	peerNames               []string
	requiredRatio, aimRatio float64
}

// documentStoreNames are the peers that, like syncset, hold more data than fits in memory.
var documentStoreNames = []string{openSearchName, mongoDBName}

// rows are in running order. Reads come first, so that no work deferred by writes is charged to them.
// A routed row follows its unrouted one.
var rows = []row{
	{name: "Gets", operation: bench.OperationGet, peerNames: documentStoreNames, requiredRatio: 3, aimRatio: 5},
	{name: "Histories", operation: bench.OperationHistory, peerNames: documentStoreNames, requiredRatio: 5, aimRatio: 10},
	{name: "Histories, routed", operation: bench.OperationHistory, isRouted: true, peerNames: documentStoreNames, requiredRatio: 5, aimRatio: 10},
	{name: "Write p99", operation: bench.OperationScan, isLatency: true, peerNames: documentStoreNames, requiredRatio: 3, aimRatio: 5},
	{name: "Single writes", operation: bench.OperationScan, peerNames: documentStoreNames, requiredRatio: 8, aimRatio: 15},
	{name: "Single writes, routed", operation: bench.OperationScan, isRouted: true, peerNames: []string{valkeyName}, requiredRatio: 1, aimRatio: 2},
	{name: "Bulk writes", operation: bench.OperationBulk, peerNames: documentStoreNames, requiredRatio: 4, aimRatio: 6},
}

// measurement is one run of one row.
type measurement struct {
	Row    string `json:"row"`
	System string `json:"system"`
	Round  int    `json:"round"`
	bench.Summary
}

// results is the content of the --output file.
type results struct {
	// LatencyRate is half of the faster document store's maximum rate of single writes, or of any system's without one.
	LatencyRate  float64       `json:"latency_rate"`
	Measurements []measurement `json:"measurements"`
	Fills        []*fillReport `json:"fills,omitempty"`
}

// comparison runs every row on every system.
type comparison struct {
	*options
	results
}

// runAlternating keeps all systems up, and loads one at a time.
func (c *comparison) runAlternating(ctx context.Context) error {
	var systems []*system
	for _, name := range c.systemNames {
		s := &system{name: name}
		defer s.stop()
		if err := s.start(ctx, c.options); err != nil {
			return err
		}
		systems = append(systems, s)
	}
	for _, s := range systems {
		err := c.preloadParcels(ctx, s)
		if err == nil {
			err = c.warmSystem(ctx, s)
		}
		if err == nil {
			err = s.finishDeferredWork(ctx)
		}
		if err != nil {
			return fmt.Errorf("prepare %s: %w", s.name, err)
		}
	}
	for round := range c.roundCount {
		for turn := range systems {
			s := systems[(round+turn)%len(systems)] // Each round starts with another system.
			if err := c.runRound(ctx, s, round+1); err != nil {
				return err
			}
			if err := s.finishDeferredWork(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishDeferredWork keeps one system's deferred disk writes out of the next one's latency.
func (s *system) finishDeferredWork(ctx context.Context) error {
	if s.flush != nil {
		if err := s.flush(ctx); err != nil {
			return fmt.Errorf("flush %s: %w", s.name, err)
		}
	}
	_, err := s.waitUntilIdle(ctx)
	syscall.Sync()
	return err
}

func (c *comparison) runRound(ctx context.Context, s *system, round int) error {
	for _, r := range rows {
		if r.isRouted && s.findEndpoint == nil { // The previous row was routed too.
			previous := c.Measurements[len(c.Measurements)-1]
			previous.Row = r.name
			c.Measurements = append(c.Measurements, previous)
			continue
		}
		connectionCount := s.connectionCounts[r.operation]
		if r.isLatency {
			connectionCount = slices.Max(c.connectionCounts)
		}
		summary, err := c.measureRow(ctx, s, r, connectionCount, c.duration, true)
		if err != nil {
			return fmt.Errorf("%s on %s: %w", r.name, s.name, err)
		}
		reportRun(fmt.Sprint("round ", round), s, r, summary)
		c.Measurements = append(c.Measurements, measurement{Row: r.name, System: s.name, Round: round, Summary: summary})
	}
	return nil
}

// preloadParcels writes the parcels that the read rows read.
func (c *comparison) preloadParcels(ctx context.Context, s *system) error {
	reportProgress("preloading %s", s.name)
	workload, err := bench.GetWorkload("histories")
	if err != nil {
		return err
	}
	workload.ParcelCount = c.parcelCount
	if s.reader, err = bench.NewGenerator(ctx, s.driver, workload, 0); err != nil {
		return err
	}
	err = s.reader.Preload(ctx)
	s.acknowledgedCount += s.reader.CountDocuments()
	return err
}

// warmSystem warms every code path, and calibrates.
func (c *comparison) warmSystem(ctx context.Context, s *system) error {
	if err := s.refreshDocuments(ctx); err != nil {
		return err
	}
	warmUp := c.warmUp
	if s.name != openSearchName {
		warmUp /= 6
	}
	steps := []bench.Operation{bench.OperationScan, bench.OperationGet, bench.OperationHistory, bench.OperationHistory, bench.OperationScan}
	for _, operation := range steps {
		if _, err := c.measureRow(ctx, s, row{operation: operation}, c.connectionCounts[0], warmUp/time.Duration(len(steps)), false); err != nil {
			return err
		}
	}
	return c.calibrateSystem(ctx, s)
}

// calibrateSystem chooses each row's connection count, and raises LatencyRate. A store with a thread
// per connection is most efficient with few, and one that batches with many.
func (c *comparison) calibrateSystem(ctx context.Context, s *system) error {
	s.connectionCounts = map[bench.Operation]int{bench.OperationBulk: c.bulkConnectionCount}
	isDocumentStore := func(name string) bool { return slices.Contains(documentStoreNames, name) }
	setsLatencyRate := isDocumentStore(s.name) || !slices.ContainsFunc(c.systemNames, isDocumentStore)
	for _, r := range rows {
		if r.isLatency || s.connectionCounts[r.operation] > 0 {
			continue
		}
		bestScore := 0.0
		for _, count := range c.connectionCounts {
			// Valkey can leave all clients waiting for a second, until its replicas next report their fsyncs.
			summary, err := c.measureRow(ctx, s, r, count, max(c.duration/4, time.Second), false)
			if err != nil {
				return err
			}
			reportRun("calibration", s, r, summary)
			if *summary.OperationsPerCPUSecond >= bestScore {
				bestScore, s.connectionCounts[r.operation] = *summary.OperationsPerCPUSecond, count
			}
			if r.operation == bench.OperationScan && setsLatencyRate {
				c.LatencyRate = max(c.LatencyRate, summary.Throughput/2)
			}
		}
	}
	return nil
}

func reportRun(phase string, s *system, r row, summary bench.Summary) {
	reportProgress("%-11s %-10s %-22s %4d connections %7.0f/s %7.0f per CPU-second, p99 %7.2f ms, longest %5.0f ms, %d errors", phase, s.name, r.name,
		summary.ConnectionCount, summary.Throughput, *summary.OperationsPerCPUSecond, summary.P99MS, summary.LongestWaitMS, summary.ErrorCount)
}

// measureRow writes new keys in each call, and fails on any incorrect answer.
func (c *comparison) measureRow(ctx context.Context, s *system, r row, connectionCount int, duration time.Duration, isScored bool) (bench.Summary, error) {
	load := s.createLoad(bench.Mix{r.operation: 1}, connectionCount, duration)
	load.WarmUp = duration / 8
	if r.isLatency {
		load.Rate = c.LatencyRate
	}
	if r.isRouted {
		load.FindEndpoint = s.findEndpoint
	}
	generator, isWrite := s.reader, r.operation == bench.OperationScan || r.operation == bench.OperationBulk
	if isWrite {
		workload, err := bench.GetWorkload("writes")
		if err != nil {
			return bench.Summary{}, err
		}
		workload.BulkSize = c.bulkSize
		if generator, err = bench.NewGenerator(ctx, s.driver, workload, 0); err != nil {
			return bench.Summary{}, err
		}
	}
	countsDeferredWork := c.documentCount > 0 && isScored && isWrite && !r.isLatency
	if countsDeferredWork {
		load.WarmUp = 0
	}
	result, err := generator.Execute(ctx, load)
	if err == nil && countsDeferredWork {
		var deferredSeconds float64
		deferredSeconds, err = s.waitUntilIdle(ctx)
		result.ServerCPUSeconds += deferredSeconds
	}
	if err == nil && isWrite {
		count, fraction := generator.CountDocuments(), 1.0
		s.acknowledgedCount += count
		if c.documentCount > 0 {
			fraction = rowSampleSize / float64(count)
		}
		if isScored {
			err = generator.ReadBackSample(ctx, result, fraction)
		}
	}
	if err == nil {
		err = s.checkResult(result)
	}
	if err != nil {
		return bench.Summary{}, err
	}
	return result.Summarize(), nil
}

func (s *system) createLoad(mix bench.Mix, connectionCount int, duration time.Duration) bench.Load {
	return bench.Load{Mix: mix, ConnectionCount: connectionCount, Duration: duration,
		RetryPolicy: bench.RetryPolicy{RequestTimeout: 30 * time.Second}, MeasureCPU: bench.NewTotalCPUMeter(s.getCPUSeconds)}
}

// checkResult fails on an incorrect answer, a missing CPU time or a process that exited.
func (s *system) checkResult(result *bench.Result) error {
	err := result.CheckCorrectness()
	if err == nil && result.ServerCPUSeconds == 0 {
		err = fmt.Errorf("no server CPU time was measured: %q", result.Warnings)
	}
	for _, process := range s.processes {
		err = errors.Join(err, process.TakeExitError())
	}
	return err
}
