package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"syncset/internal/tools/bench"
)

const (
	fillCycleCount = 30
	// comparedCycleCount is the number of cycles at each end of a fill whose throughputs are compared.
	comparedCycleCount = 5
	// fillParcelCount is the number of parcels in transit.
	fillParcelCount = 2_000_000
	// probeRate is the rate of the open-loop single writes that detect stalls.
	probeRate      = 100
	stallThreshold = 100 * time.Millisecond
	// minFreeDiskBytes leaves space for compactions.
	minFreeDiskBytes     = 1 << 30
	singleWritesPerCycle = 10_000
	fillTimeout          = 24 * time.Hour
)

// fillReport describes one system's fill, and the checks after its rounds.
type fillReport struct {
	System string `json:"system"`
	// BulkPhases and SinglePhases have one element per cycle.
	BulkPhases   []bench.Summary `json:"bulk_phases"`
	SinglePhases []bench.Summary `json:"single_phases"`
	// Probe covers the whole fill, and so does its ServerCPUSeconds.
	Probe              bench.Summary `json:"probe"`
	StalledSecondCount int           `json:"stalled_seconds"`
	// DeferredCPUSeconds is the server CPU time from the end of the fill until the system is idle.
	DeferredCPUSeconds float64 `json:"deferred_cpu_seconds"`
	// At the end of the fill. The bytes are those of all nodes.
	DocumentCount uint64 `json:"documents"`
	DiskBytes     int64  `json:"disk_bytes"`
	WrittenBytes  uint64 `json:"written_bytes"`
	// After the rounds.
	PeakResidentBytes uint64  `json:"peak_resident_bytes"`
	AcknowledgedCount uint64  `json:"acknowledged_documents"`
	StoredCount       int64   `json:"stored_documents"`
	ReadBackCount     uint64  `json:"read_back"`
	RestartSeconds    float64 `json:"restart_seconds,omitempty"`
}

// fillSystem saturates s with writes until it has documentCount documents.
func (c *comparison) fillSystem(ctx context.Context, s *system) (*bench.Generator, *fillReport, error) {
	workload, err := bench.GetWorkload("writes")
	if err != nil {
		return nil, nil, err
	}
	workload.ParcelCount, workload.BulkSize = fillParcelCount, c.bulkSize
	generator, err := bench.NewGenerator(ctx, s.driver, workload, 0)
	if err != nil {
		return nil, nil, err
	}
	load := s.createLoad(workload.Mix, probeRate, fillTimeout)
	load.Rate = probeRate
	probe, err := generator.Start(ctx, load)
	if err != nil {
		return nil, nil, err
	}
	report := &fillReport{System: s.name}
	err = c.runFillCycles(ctx, s, generator, report)
	result := probe.Stop()
	if err := errors.Join(err, s.checkResult(result)); err != nil {
		return nil, nil, err
	}
	for _, second := range result.Seconds {
		if second.Sum(bench.AllSeries...).LongestWait > stallThreshold {
			report.StalledSecondCount++
		}
	}
	if report.DeferredCPUSeconds, err = s.waitUntilIdle(ctx); err != nil {
		return nil, nil, err
	}
	s.acknowledgedCount += generator.CountDocuments()
	report.Probe, report.DocumentCount, report.DiskBytes = result.Summarize(), s.acknowledgedCount, sumFileSizes(s.directory)
	report.WrittenBytes, report.PeakResidentBytes, err = s.measureProcesses()
	return generator, report, err
}

// runFillCycles alternates two closed-loop phases. Both are bounded by a request count, so every system
// receives the same writes. Bulk writes run until the cycle's share of documentCount exists. Three
// quarters of the single writes that follow overwrite a state.
func (c *comparison) runFillCycles(ctx context.Context, s *system, generator *bench.Generator, report *fillReport) error {
	startTime := time.Now()
	createdCount := int64(s.acknowledgedCount) // It omits the states and the probe's documents.
	preloadedCount := createdCount
	for cycle := int64(1); cycle <= fillCycleCount; cycle++ {
		if isDiskSpaceBelow(s.directory, minFreeDiskBytes) {
			return fmt.Errorf("less than %d GiB of disk are free at %d documents; lower --documents", minFreeDiskBytes>>30, createdCount)
		}
		runPhase := func(name string, load bench.Load, summaries *[]bench.Summary, writesPerScan uint64) error {
			result, err := generator.Execute(ctx, load)
			if err == nil {
				err = s.checkResult(result)
			}
			if err != nil {
				return fmt.Errorf("%s of cycle %d: %w", name, cycle, err)
			}
			summary := result.Summarize()
			*summaries = append(*summaries, summary)
			createdCount += int64(summary.OperationCount / writesPerScan)
			reportRun(fmt.Sprint("cycle ", cycle), s, row{name: fmt.Sprintf("%s to %.1fM", name, float64(createdCount)/1e6)}, summary)
			return nil
		}
		probeCount := int64(time.Since(startTime).Seconds() * probeRate)
		load := s.createLoad(bench.Mix{bench.OperationBulk: 1}, c.bulkConnectionCount, fillTimeout)
		targetCount := preloadedCount + (int64(c.documentCount)-preloadedCount)*cycle/fillCycleCount
		load.RequestLimit = max(1, (targetCount-createdCount-probeCount)/int64(c.bulkSize))
		if err := runPhase("Bulk", load, &report.BulkPhases, 1); err != nil {
			return err
		}
		load = s.createLoad(bench.Mix{bench.OperationScan: 1, bench.OperationState: 3}, slices.Max(c.connectionCounts), fillTimeout)
		load.RequestLimit = singleWritesPerCycle
		if err := runPhase("Single", load, &report.SinglePhases, 4); err != nil {
			return err
		}
	}
	return nil
}

var fillColumns = []string{"Fill", "Documents", "Writes per CPU-second, with deferred work", "Bulk writes/s, first and last sixth", "Single writes/s, first and last sixth",
	"Probe p99, longest wait, seconds with a stall", "Disk bytes, written bytes per document and node", "Peak resident MiB", "Stored, acknowledged, read back", "Restart"}

func (f *fillReport) formatCells() []string {
	copyCount, restart := float64(memberCount*f.DocumentCount), "not measured"
	if f.RestartSeconds > 0 {
		restart = fmt.Sprintf("%.1f s", f.RestartSeconds)
	}
	writeCount := f.Probe.OperationCount
	for _, phase := range slices.Concat(f.BulkPhases, f.SinglePhases) {
		writeCount += phase.OperationCount
	}
	return []string{f.System, fmt.Sprintf("%d in %.0f s", f.DocumentCount, f.Probe.DurationSeconds),
		fmt.Sprintf("%.0f", float64(writeCount)/(f.Probe.ServerCPUSeconds+f.DeferredCPUSeconds)), formatTrend(f.BulkPhases), formatTrend(f.SinglePhases),
		fmt.Sprintf("%.0f ms, %.0f ms, %d", f.Probe.P99MS, f.Probe.LongestWaitMS, f.StalledSecondCount),
		fmt.Sprintf("%.0f, %.0f", float64(f.DiskBytes)/copyCount, float64(f.WrittenBytes)/copyCount), fmt.Sprint(f.PeakResidentBytes >> 20),
		fmt.Sprintf("%d, %d, %d", f.StoredCount, f.AcknowledgedCount, f.ReadBackCount), restart}
}

func formatTrend(phases []bench.Summary) string {
	count := min(comparedCycleCount, len(phases))
	first, last := computeThroughput(phases[:count]), computeThroughput(phases[len(phases)-count:])
	return fmt.Sprintf("%.0f, %.0f (%.0f%%)", first, last, 100*last/first)
}

func computeThroughput(phases []bench.Summary) float64 {
	var operationCount, seconds float64
	for _, phase := range phases {
		operationCount, seconds = operationCount+float64(phase.OperationCount), seconds+phase.DurationSeconds
	}
	return operationCount / seconds
}
