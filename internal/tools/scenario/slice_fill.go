package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"syncset/internal/timeutil"
	"syncset/internal/tools/bench"
)

const (
	// storedScanSize is about what a scan of the workload "depot-batches" takes in a table.
	storedScanSize = 1100
	// transitPeriodsPerRetention is a retention of 90 days divided by the five days in which a parcel gets its scans.
	transitPeriodsPerRetention = 18
	sliceFillConnectionCount   = 64
	sliceFillBulkSize          = 200
	evictionInterval           = time.Second
)

// getFillPartitionFlag makes the fill close partitions by size, about as many as a whole retention would.
func (o *Options) getFillPartitionFlag() string {
	return fmt.Sprintf("--min-partition-size=%d", o.CopySize/partitionsPerRetention)
}

// fillSlice writes the scans of one retention in chronological order until the mean copy has Options.CopySize, and then
// restarts the nodes without the fill's flag. Reads of the returned key space are uniform over all of its parcels.
func (s *Session) fillSlice(ctx context.Context) (*Load, error) {
	workload, err := bench.GetWorkload("depot-batches")
	if err != nil {
		return nil, err
	}
	nodeSize := uint64(s.Options.CopySize) * uint64(s.Options.ShardCount)
	workload.ParcelCount = max(sliceFillBulkSize, int(nodeSize/storedScanSize)/workload.HistoryLength/transitPeriodsPerRetention)
	workload.BulkSize, workload.Skew, workload.ReadsEarlierParcels = sliceFillBulkSize, 0, true
	nodes := s.Cluster.GetNodes()
	keySpace, err := s.NewLoad(ctx, workload, nil, nil)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(s.Options.Progress, "filling each copy to %s\n", s.Options.CopySize)
	startTime := time.Now()
	run, err := keySpace.Start(ctx, bench.Load{ConnectionCount: sliceFillConnectionCount, Duration: UntilStopped, RetryPolicy: uploadRetryPolicy})
	if err != nil {
		return nil, err
	}
	defer run.Stop()
	for totalSize := uint64(0); totalSize < (1+ReplicaCount)*nodeSize; {
		if err := SleepFor(ctx, statusPollInterval); err != nil {
			return nil, err
		}
		if _, totalSize, err = s.measureCopies(ctx, nodes); err != nil {
			return nil, err
		}
	}
	run.Stop()
	s.RecordDuration("fill_ms", time.Since(startTime))
	if err := s.waitForCompactions(ctx); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return argument == s.Options.getFillPartitionFlag() })
		if err := s.RestartNode(ctx, node); err != nil {
			return nil, err
		}
	}
	if err := s.waitForBalance(ctx); err != nil {
		return nil, err
	}
	_, totalSize, err := s.measureCopies(ctx, nodes)
	s.RecordMetric("filled_gb_per_node", float64(totalSize)/1e9/float64(len(nodes)))
	return keySpace, err
}

// startCacheEviction removes the nodes' present tables from the page cache, now and after every evictionInterval. They
// stand for the old data of a node whose disk is far larger than its memory. Later tables stay cached, like its recent data.
func (s *Session) startCacheEviction(ctx context.Context) (stop func(), err error) {
	var paths []string
	for _, node := range s.Cluster.GetNodes() {
		tables, err := fs.Glob(os.DirFS(node.DataDirectory), "engine/*.sst")
		if err != nil {
			return nil, err
		}
		for _, table := range tables {
			paths = append(paths, filepath.Join(node.DataDirectory, table))
		}
	}
	s.RecordMetric("cold_tables", float64(len(paths)))
	evictTables := func() error {
		for _, path := range paths {
			if err := evictFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // A merge has replaced the table.
				return err
			}
		}
		return nil
	}
	if err := evictTables(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for timeutil.SleepFor(ctx, evictionInterval) && s.recoveryError == nil {
			s.recoveryError = evictTables()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}, nil
}
