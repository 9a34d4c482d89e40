package scenario

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"syncset/internal/config"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
)

const (
	// Large documents fill the copies quickly.
	fillDocumentSize    = 16 << 10
	fillBulkSize        = 16
	fillConnectionCount = 8
	bytesPerMegabyte    = 1e6
	// Nodes that together write less than maxIdleWriteSize in a second run no flush or compaction.
	maxIdleWriteSize = 1 << 20
)

// doubleFailureCount is the number of outages in "two-copies-down".
const doubleFailureCount = 4

func init() {
	definitions = append(definitions,
		newRebuildDefinition("rack-rebuild", "A rack never returns, and its copies of --copy-size are rebuilt after --duration", 8, 4, 4,
			func(ctx context.Context, s *Session) error { return executeRebuild(ctx, s, firstRack) }),
		newRebuildDefinition("node-rebuild", "A node never returns, and the rest of its rack rebuilds its copies of --copy-size after --duration", 12, 3, 24,
			func(ctx context.Context, s *Session) error {
				return executeRebuild(ctx, s, s.Cluster.GetNodes()[0].Name)
			}),
		newRebuildDefinition("two-copies-down", "Two nodes of a shard with copies of --copy-size are killed, and return after --duration, four times", 6, 3, 1,
			executeDoubleFailures),
	)
}

func newRebuildDefinition(name, description string, nodeCount, rackCount, shardCount int, execute func(context.Context, *Session) error) *Definition {
	return &Definition{
		Name: name, Description: description,
		AdjustDefaults: func(o *Options) {
			o.selectSmallCluster()
			o.Cluster.NodeCount, o.Cluster.RackCount, o.ShardCount = nodeCount, rackCount, shardCount
			o.Cluster.IsOversubscribed = false
			o.CopySize, o.Duration = config.GiB, 10*time.Second
		},
		Prepare: func(o *Options) (func() error, error) {
			o.limitLogRetention()
			o.Cluster.ControllerFlags = slices.Concat([]string{"--rebuild-delay=" + o.Duration.String()}, o.Cluster.ControllerFlags)
			return nil, nil
		},
		Execute: execute,
	}
}

// executeDoubleFailures kills the first shard's two replicas, and in every other outage its primary and a replica.
func executeDoubleFailures(ctx context.Context, s *Session) error {
	if err := s.prepareCopies(ctx); err != nil {
		return err
	}
	smallestSize, _, err := s.measureCopies(ctx, s.Cluster.GetNodes())
	if err != nil {
		return err
	}
	s.RecordMetric("smallest_copy_mb", float64(smallestSize)/bytesPerMegabyte)
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	var outages [doubleFailureCount]struct{ start, end time.Time }
	for i := range outages {
		fault := &rackFault{Session: s, rack: "a pair of replicas"}
		// A busy machine can remove a replica at any time.
		if err := WaitUntil(ctx, "two replicas of the first shard", statusPollInterval, func(ctx context.Context) (bool, error) {
			layouts, err := s.ListShardLayouts(ctx)
			if err != nil || len(layouts[0].Replicas) < 2 {
				return false, err
			}
			if fault.nodes = layouts[0].Replicas[:2]; i%2 == 1 {
				fault.rack, fault.nodes = "the primary with a replica", processes{layouts[0].Primary, layouts[0].Replicas[0]}
			}
			return true, nil
		}); err != nil {
			return err
		}
		if err := s.SetNodesFailed(fault.nodes, true); err != nil {
			return err
		}
		fault.killNodes()
		if err := SleepFor(ctx, s.Options.Duration); err != nil {
			return err
		}
		outages[i].start = fault.faultTime
		if _, err := fault.restartNodes(ctx); err != nil {
			return err
		} else if err := SleepFor(ctx, s.Options.Baseline); err != nil {
			return err
		}
		outages[i].end = time.Now()
	}
	s.StopLoads()
	for i, outage := range outages {
		s.RecordPhase(fmt.Sprint("outage", i+1), outage.start, outage.end)
	}
	return nil
}

// limitLogRetention keeps the log from reaching back to the first write, which would make snapshots unnecessary.
func (o *Options) limitLogRetention() {
	retentionSize := min(o.CopySize/8, 128*config.MiB)
	o.Cluster.NodeFlags = slices.Concat([]string{
		fmt.Sprintf("--log-retention-size=%d", retentionSize), fmt.Sprintf("--log-segment-size=%d", retentionSize/8),
	}, o.Cluster.NodeFlags)
}

// measureCopies returns the size of the smallest copy, and that of all copies on nodes.
func (s *Session) measureCopies(ctx context.Context, nodes processes) (smallestSize, totalSize uint64, err error) {
	reports, err := s.GetNodeReports(ctx)
	smallestSize = math.MaxUint64
	for _, node := range nodes {
		for _, shardCopy := range reports[node.Name].Copies {
			smallestSize, totalSize = min(smallestSize, shardCopy.SizeBytes), totalSize+shardCopy.SizeBytes
		}
	}
	return smallestSize, totalSize, err
}

// fillCopies writes until every copy has Options.CopySize, and returns the key space once the cluster is green.
func (s *Session) fillCopies(ctx context.Context) (*Load, error) {
	workload, err := bench.GetWorkload("bulk")
	if err != nil {
		return nil, err
	}
	workload.DocumentSize, workload.BulkSize, workload.Skew = fillDocumentSize, fillBulkSize, 0
	keySpace, err := s.NewLoad(ctx, workload, nil, nil)
	if err != nil {
		return nil, err
	}
	copySize := uint64(s.Options.CopySize)
	// A copy that lags or is rebuilt may never catch up with the fill, so only each shard's largest copy ends a round.
	for targetSize := copySize; ; {
		if err := s.fillLargestCopies(ctx, keySpace, targetSize); err != nil {
			return nil, err
		}
		sizes, err := s.waitForSettledCopies(ctx)
		if err != nil || sizes.smallest >= copySize {
			return keySpace, err
		}
		targetSize = sizes.smallestShard + min(copySize-sizes.smallest, copySize/4)
	}
}

// copySizes summarizes the copies that the nodes report, including unlisted ones and log copies.
type copySizes struct {
	copyCount int
	// smallestShard counts the largest copy of each shard. It is zero if a shard is not reported.
	smallest, smallestShard uint64
}

func (s *Session) measureCopySizes(ctx context.Context) (copySizes, error) {
	reports, err := s.GetNodeReports(ctx)
	sizes, largestSizes := copySizes{smallest: math.MaxUint64}, map[protocol.ShardID]uint64{}
	for _, report := range reports {
		for _, shardCopy := range report.Copies {
			sizes.copyCount++
			sizes.smallest = min(sizes.smallest, shardCopy.SizeBytes)
			largestSizes[shardCopy.Shard] = max(largestSizes[shardCopy.Shard], shardCopy.SizeBytes)
		}
	}
	if len(largestSizes) == s.Options.ShardCount {
		sizes.smallestShard = slices.Min(slices.Collect(maps.Values(largestSizes)))
	}
	return sizes, err
}

// fillLargestCopies writes until one copy of each shard has targetSize.
func (s *Session) fillLargestCopies(ctx context.Context, keySpace *Load, targetSize uint64) error {
	run, err := keySpace.Start(ctx, bench.Load{ConnectionCount: fillConnectionCount, Duration: UntilStopped})
	if err != nil {
		return err
	}
	defer run.Stop()
	for {
		if err := SleepFor(ctx, statusPollInterval); err != nil {
			return err
		}
		if sizes, err := s.measureCopySizes(ctx); err != nil || sizes.smallestShard >= targetSize {
			return err
		}
	}
}

// waitForSettledCopies waits until the cluster is green, and the nodes have deleted all further copies.
func (s *Session) waitForSettledCopies(ctx context.Context) (sizes copySizes, err error) {
	err = WaitUntil(ctx, "the copies after the fill", statusPollInterval, func(ctx context.Context) (bool, error) {
		if err := s.WaitForGreen(ctx); err != nil {
			return false, err
		}
		sizes, err = s.measureCopySizes(ctx)
		return sizes.copyCount == (1+ReplicaCount)*s.Options.ShardCount, err
	})
	return sizes, err
}

// waitForCompactions keeps the compactions of the initial data from inflating the p99 before the fault.
func (s *Session) waitForCompactions(ctx context.Context) error {
	var writtenSize uint64
	return WaitUntil(ctx, "the end of compactions", time.Second, func(context.Context) (bool, error) {
		previousSize := writtenSize
		writtenSize = 0
		for _, node := range s.Cluster.GetNodes() {
			process, err := procfs.NewProc(node.GetPID())
			if err != nil {
				return false, err
			}
			counters, err := process.IO()
			if err != nil {
				return false, err
			}
			writtenSize += counters.WChar
		}
		return writtenSize-previousSize < maxIdleWriteSize, nil
	})
}

func (s *Session) prepareCopies(ctx context.Context) error {
	fmt.Fprintf(s.Options.Progress, "filling each copy to %s\n", s.Options.CopySize)
	if _, err := s.fillCopies(ctx); err != nil {
		return err
	}
	return s.waitForCompactions(ctx)
}

// executeRebuild loses the rack or the node with that name.
func executeRebuild(ctx context.Context, s *Session, lostName string) error {
	if err := s.prepareCopies(ctx); err != nil {
		return err
	}
	fault, err := s.startRackFaultLoad(ctx, lostName, nil)
	if err != nil {
		return err
	}
	// On a busy machine, a copy can fall behind the short log during the fill. It is empty until its snapshot ends.
	var smallestSize, lostSize uint64
	err = WaitUntil(ctx, "the copies of the rack", statusPollInterval, func(ctx context.Context) (isFilled bool, err error) {
		smallestSize, lostSize, err = s.measureCopies(ctx, fault.nodes)
		return smallestSize > 0, err
	})
	if err != nil {
		return err
	}
	fault.killNodes()
	for _, node := range fault.nodes {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	// A shard lists its removed member as recovering, but only live nodes receive snapshots.
	targetNames := map[string]bool{}
	var startTime time.Time
	_, err = s.WaitForStatus(ctx, "the rebuild", func(status *operations.Status) bool {
		for _, node := range status.Nodes {
			if node.Rack != lostName && node.Name != lostName && node.RecoveringCount > 0 {
				if targetNames[node.Name] = true; startTime.IsZero() {
					startTime = s.AddAnnotation("rebuild starts")
				}
			}
		}
		return status.Health == "green" && time.Since(fault.faultTime) >= s.Options.Duration
	})
	if err != nil {
		return err
	}
	endTime := s.AddAnnotation("green")
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	s.RecordMetric("smallest_copy_mb", float64(smallestSize)/bytesPerMegabyte)
	s.RecordMetric("lost_mb", float64(lostSize)/bytesPerMegabyte)
	if !startTime.IsZero() { // Small copies are rebuilt between two polls.
		s.RecordMetric("target_nodes", float64(len(targetNames)))
		s.RecordDuration("rebuild_delay_ms", startTime.Sub(fault.faultTime))
		s.RecordDuration("rebuild_ms", endTime.Sub(startTime))
		s.RecordMetric("mb_per_second_per_target", float64(lostSize)/bytesPerMegabyte/endTime.Sub(startTime).Seconds()/float64(len(targetNames)))
		s.RecordPhase("rebuild", startTime, endTime.Add(time.Second))
		s.recordInterference("rebuild", fault.faultTime, startTime, endTime.Add(time.Second))
	}
	snapshotCount, err := s.CountSnapshots(ctx)
	s.RecordMetric("snapshots", float64(snapshotCount))
	return err
}
