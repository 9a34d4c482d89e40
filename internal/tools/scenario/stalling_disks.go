package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/diskfault"
)

// Each stall of a disk, and each interval between two, lasts from minStallDuration to maxStallDuration.
const minStallDuration, maxStallDuration = 200 * time.Millisecond, 3 * time.Second

func init() {
	for _, variant := range []struct {
		name, description string
		nodeNames         []string
	}{
		{"rack-and-stalling-disk", "one disk", []string{"node1"}},
		{"rack-and-two-stalling-disks", "two disks of one rack", []string{"node1", "node4"}},
		{"rack-and-stalling-disk-pair", "one disk in each other rack", []string{"node1", "node2"}},
	} {
		definitions = append(definitions, &Definition{
			Name: variant.name, Description: "A rack is killed, and for --duration " + variant.description + " stalls repeatedly for 0.2 to 3 s",
			FaultyDisks: variant.nodeNames,
			AdjustDefaults: func(o *Options) {
				o.selectSmallCluster()
				o.Cluster.NodeCount, o.Cluster.RackCount, o.ShardCount, o.Duration = 9, 3, 90, 30*time.Second
			},
			Execute: func(ctx context.Context, s *Session) error { return executeStallingDisks(ctx, s, variant.nodeNames) },
		})
	}
}

// startStalls stalls the writes of the named nodes' disks, at the same times in each run, until stop is called.
func (s *Session) startStalls(ctx context.Context, nodeNames []string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for index, node := range s.Cluster.GetNodes() {
		if !slices.Contains(nodeNames, node.Name) {
			continue
		}
		random := rand.New(rand.NewPCG(uint64(index), 0))
		sleepRandomly := func() {
			_ = SleepFor(ctx, minStallDuration+time.Duration(random.Int64N(int64(maxStallDuration-minStallDuration)))) // Cancellation ends the loop.
		}
		workers.Go(func() {
			for ; ctx.Err() == nil; sleepRandomly() {
				injection := s.Disks.Inject(node, diskfault.Fault{Effect: diskfault.Hang, IsAffected: diskfault.Operation.IsWriteOrSync})
				sleepRandomly()
				injection.End()
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

func executeStallingDisks(ctx context.Context, s *Session, nodeNames []string) error {
	fault, err := s.startRackFaultLoad(ctx, firstRack, nil)
	if err != nil {
		return err
	}
	fault.killNodes()
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	before, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	stallTime := s.AddAnnotation("disks start to stall")
	stopStalls := s.startStalls(ctx, nodeNames)
	defer stopStalls()
	maxLogCopyShardCount, maxRebuildCount := 0, 0
	_, err = s.WaitForStatus(ctx, "the end of the stalls", func(status *operations.Status) bool {
		rebuildCount := 0
		for index, node := range status.Nodes {
			if before.Nodes[index].IsAlive && !slices.Contains(nodeNames, node.Name) {
				rebuildCount += node.RecoveringCount
			}
		}
		maxLogCopyShardCount, maxRebuildCount = max(maxLogCopyShardCount, status.Shards.WithLogCopies), max(maxRebuildCount, rebuildCount)
		return time.Since(stallTime) >= s.Options.Duration
	})
	if err != nil {
		return err
	}
	s.RecordMetric("shards_with_log_copies", float64(maxLogCopyShardCount))
	s.RecordMetric("copies_recovering_on_healthy_nodes", float64(maxRebuildCount))
	if _, _, err := s.recordChanges(ctx, before, stallTime); err != nil {
		return err
	}
	stopStalls()
	endTime := s.AddAnnotation("stalls end")
	if _, err := fault.restartNodes(ctx); err != nil {
		return err
	}
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	s.RecordPhase("stalls", stallTime, endTime)
	s.RecordPhase("settled", stallTime.Add(settlingDelay), endTime)
	s.recordP99Ratio("writes", bench.SeriesWrites, fault.faultTime, stallTime, endTime)
	s.recordP99Ratio("settled_writes", bench.SeriesWrites, fault.faultTime, stallTime.Add(settlingDelay), endTime)
	return nil
}
