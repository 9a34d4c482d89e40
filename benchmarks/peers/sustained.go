package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"syncset/internal/tools/bench"
)

const (
	// rowSampleSize is the number of documents that are read back after each write row.
	rowSampleSize = 20_000
	// syncsetMemoryGiB is a node's default memory budget.
	syncsetMemoryGiB = 1
	// peerOverheadGiB is what a peer process may use outside its heap or cache.
	peerOverheadGiB = 1
)

// sustainedOptions holds the flags of the comparison on data that does not fit in memory.
type sustainedOptions struct {
	documentCount, sampleSize uint64
	pageCacheGiB              int
	resumes                   bool
}

func (o *sustainedOptions) addSustainedFlags() {
	pflag.Uint64Var(&o.documentCount, "documents", 0, "run one system at a time, and fill it with this many documents per node before its rounds")
	pflag.Uint64Var(&o.sampleSize, "read-back", 500_000, "with --documents: documents to read back at the end")
	pflag.IntVar(&o.pageCacheGiB, "page-cache", 2, "with --documents: GiB per node that a memory cgroup allows beyond the processes' own memory; 0 sets no limit")
	pflag.BoolVar(&o.resumes, "resume", false, "with --documents: keep the results in --output, and skip their systems")
}

func (o *options) validateSustainedOptions() error {
	if o.pageCacheGiB < 0 {
		return errors.New("--page-cache must not be negative")
	}
	if o.documentCount > 0 && (slices.Contains(o.systemNames, valkeyName) || slices.Contains(o.systemNames, etcdName)) {
		return errors.New("--documents cannot run valkey or etcd, which keep every key in memory")
	}
	if o.resumes && (o.documentCount == 0 || o.outputPath == "") {
		return errors.New("--resume requires --documents and --output")
	}
	return nil
}

// runSustained runs one system at a time, so that the disk holds only one's data. The peers come
// first, because they determine LatencyRate.
func (c *comparison) runSustained(ctx context.Context) error {
	if c.resumes {
		content, err := os.ReadFile(c.outputPath)
		if err == nil {
			err = json.Unmarshal(content, &c.results)
		}
		if err != nil {
			return fmt.Errorf("--resume: %w", err)
		}
	}
	for _, name := range []string{openSearchName, mongoDBName, baselineName, syncsetName} {
		if slices.Contains(c.systemNames, name) && !slices.ContainsFunc(c.Fills, func(fill *fillReport) bool { return fill.System == name }) {
			if err := c.runSustainedSystem(ctx, &system{name: name}); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (c *comparison) runSustainedSystem(ctx context.Context, s *system) error {
	if c.pageCacheGiB > 0 {
		processGiB := c.peerMemoryGiB + peerOverheadGiB
		if s.isSyncset() {
			processGiB = syncsetMemoryGiB
		}
		cgroupDirectory, err := createMemoryCgroup(memberCount * (processGiB + c.pageCacheGiB) << 30)
		if err != nil {
			return err
		}
		defer os.Remove(cgroupDirectory)
		s.commandPrefix = getCgroupPrefix(cgroupDirectory)
	}
	defer func() {
		s.stop()
		_ = os.RemoveAll(s.directory) // runComparison removes its parent.
	}()
	if err := s.start(ctx, c.options); err != nil {
		return err
	}
	if err := c.preloadParcels(ctx, s); err != nil {
		return err
	}
	generator, report, err := c.fillSystem(ctx, s)
	if err != nil {
		return err
	}
	c.Fills = append(c.Fills, report)
	reportProgress("%q", report.formatCells())
	if err := c.warmSystem(ctx, s); err != nil {
		return err
	}
	if _, err := s.waitUntilIdle(ctx); err != nil {
		return err
	}
	for round := range c.roundCount {
		if err := c.runRound(ctx, s, round+1); err != nil {
			return err
		}
	}
	if _, report.PeakResidentBytes, err = s.measureProcesses(); err != nil {
		return err
	}
	return c.verifyDocuments(ctx, s, generator, report)
}

// verifyDocuments checks the document count, and reads a sample of generator's documents back.
// syncset is killed and restarted in between.
func (c *comparison) verifyDocuments(ctx context.Context, s *system, generator *bench.Generator, report *fillReport) (err error) {
	report.AcknowledgedCount = s.acknowledgedCount
	if report.StoredCount, err = s.countDocuments(ctx); err != nil {
		return err
	}
	if s.isSyncset() {
		if report.RestartSeconds, err = s.measureRestart(ctx); err != nil {
			return err
		}
	}
	result := new(bench.Result)
	err = generator.ReadBackSample(ctx, result, float64(c.sampleSize)/float64(generator.CountDocuments()))
	report.ReadBackCount = result.ReadBackCount
	if len(result.Violations.Examples) > 0 {
		err = errors.Join(err, fmt.Errorf("incorrect answers in the read-back: %+v", result.Violations))
	}
	if uint64(report.StoredCount) < report.AcknowledgedCount {
		err = errors.Join(err, fmt.Errorf("document count is %d, expected at least %d", report.StoredCount, report.AcknowledgedCount))
	}
	return err
}

// measureRestart kills all processes, and returns the seconds from their start until the cluster is
// green and has answered 100 gets.
func (s *system) measureRestart(ctx context.Context) (float64, error) {
	s.stop()
	startTime := time.Now()
	err := s.startMembers(ctx, func(ctx context.Context) error {
		if err := s.waitForGreen(ctx); err != nil {
			return err
		}
		result, err := s.reader.Execute(ctx, bench.Load{Mix: bench.Mix{bench.OperationGet: 1}, ConnectionCount: 16, Duration: startTimeout, RequestLimit: 100})
		if err != nil {
			return err
		}
		return result.CheckCorrectness()
	})
	return time.Since(startTime).Seconds(), err
}
