package scenario

import (
	"context"
	"slices"
	"time"

	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/devcluster"
)

func init() {
	definitions = append(definitions, &Definition{
		Name: "rack-and-node-crash", Description: "A rack is killed, and then a node of another rack, which leaves shards with one copy; all return after --duration",
		AdjustDefaults: func(o *Options) {
			o.Cluster.NodeCount, o.Cluster.RackCount, o.Cluster.IsOversubscribed = 9, 3, false
			o.ShardCount, o.Rate, o.ConnectionCount, o.Duration = 1100, 5000, 4000, 10*time.Second
		},
		Execute: executeSecondFailure,
	})
}

func executeSecondFailure(ctx context.Context, s *Session) error {
	fault, err := s.startRackFaultLoad(ctx, firstRack, nil)
	if err != nil {
		return err
	}
	fault.killNodes()
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	node := s.Cluster.GetActiveNodes()[0]
	if err := s.SetNodesFailed(processes{node}, true); err != nil {
		return err
	}
	exposedLayouts := slices.DeleteFunc(fault.layouts, func(layout devcluster.ShardLayout) bool {
		return !layout.HasCopyOn(fault.nodes) || !layout.HasCopyOn(processes{node})
	})
	s.RecordMetric("shards_with_one_copy", float64(len(exposedLayouts)))
	nodeFaultTime := s.AddAnnotation("%s crashes", node.Name)
	node.Kill()

	maxLogCopyShardCount := 0
	_, err = s.WaitForStatus(ctx, "the end of the outage", func(status *operations.Status) bool {
		maxLogCopyShardCount = max(maxLogCopyShardCount, status.Shards.WithLogCopies)
		return time.Since(nodeFaultTime) >= s.Options.Duration
	})
	if err != nil {
		return err
	}
	s.RecordMetric("shards_with_log_copies", float64(maxLogCopyShardCount))
	fault.nodes = append(fault.nodes, node)
	returnTime, err := fault.restartNodes(ctx)
	if err != nil {
		return err
	}
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	s.RecordPhase("rack_failover", fault.faultTime, nodeFaultTime)
	s.RecordPhase("node_failover", nodeFaultTime, returnTime)
	s.RecordPhase("return", returnTime, time.Now().Add(time.Second))
	return nil
}
