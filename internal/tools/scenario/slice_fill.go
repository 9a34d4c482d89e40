package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

const sliceFillConnectionCount = 64

// getFillPartitionFlag makes the fill close partitions by size, about as many as a whole retention would.
func (o *Options) getFillPartitionFlag() string {
	return fmt.Sprintf("--min-partition-size=%d", o.CopySize/partitionsPerRetention)
}

// fillSlice writes the scans of one retention in chronological order until the mean copy has Options.CopySize, and then
// restarts the nodes without the fill's flag. Reads of the returned key space are uniform over all of its parcels.
func (s *Session) fillSlice(ctx context.Context) (*Load, error) {
	nodeSize := uint64(s.Options.CopySize) * uint64(s.Options.ShardCount)
	workload, _ := bench.BuildFillWorkload(nodeSize)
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

// startCacheEviction keeps the nodes' present tables out of the page cache until stop is called.
func (s *Session) startCacheEviction(ctx context.Context) (stop func(), err error) {
	var tables devcluster.ColdTables
	for _, node := range s.Cluster.GetNodes() {
		if err := tables.AddNode(node.DataDirectory); err != nil {
			return nil, err
		}
	}
	s.RecordMetric("cold_tables", float64(len(tables)))
	if err := tables.EvictOnce(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { s.recoveryError = cmp.Or(tables.EvictPeriodically(ctx), s.recoveryError) })
	return func() {
		cancel()
		group.Wait()
	}, nil
}
