package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

const (
	unaffectedGroup = "unaffected shards"
	// failoverWindow is the time after a fault over which the p99 of unaffected shards is taken.
	failoverWindow       = 2 * time.Second
	maxPrintedEventCount = 40
)

// rackFault is the loss of all nodes of one rack, or of a single node.
type rackFault struct {
	*Session
	// rack is the name of what fails.
	rack  string
	nodes processes
	// clientNodes, if set, are the only ones that receive the main load.
	clientNodes processes
	// layouts precede the fault.
	layouts []ShardLayout
	// isAffected says, by shard number, whether the rack holds a copy.
	isAffected []bool
	// stateVersion precedes the fault.
	stateVersion uint64
	faultTime    time.Time
}

// startRackFaultLoad runs the main load's baseline, with a separate series for the shards that have
// no copy in rack.
func (s *Session) startRackFaultLoad(ctx context.Context, rack string, intercept Interceptor) (*rackFault, error) {
	f, err := s.newRackFault(ctx, rack)
	if err != nil {
		return nil, err
	}
	return f, f.startLoad(ctx, intercept)
}

// newRackFault also accepts the name of a node as rack.
func (s *Session) newRackFault(ctx context.Context, rack string) (f *rackFault, err error) {
	f = &rackFault{Session: s, rack: rack, nodes: s.Cluster.GetRackNodes(rack)}
	if node, err := s.Cluster.FindProcess(rack); err == nil {
		f.nodes = processes{node}
	}
	f.layouts, err = s.ListShardLayouts(ctx)
	primaryCount, copyCount := 0, 0
	for _, layout := range f.layouts {
		f.isAffected = append(f.isAffected, layout.HasCopyOn(f.nodes))
		for _, node := range f.nodes {
			if layout.Primary == node {
				primaryCount++
			}
			if layout.HasCopyOn(processes{node}) {
				copyCount++
			}
		}
	}
	s.RecordMetric("failed_primaries", float64(primaryCount))
	s.RecordMetric("failed_copies", float64(copyCount))
	return f, err
}

func (f *rackFault) startLoad(ctx context.Context, intercept Interceptor) error {
	s := f.Session
	classify := func(routingKey []byte) string {
		if f.isAffected[s.GetShardNumber(routingKey)] {
			return ""
		}
		return unaffectedGroup
	}
	if err := s.StartMainLoad(ctx, MainLoadOptions{Nodes: f.clientNodes, Intercept: intercept, Adjust: func(load *bench.Load) { load.Classify = classify }}); err != nil {
		return err
	}
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	f.stateVersion = status.StateVersion
	return s.SetNodesFailed(f.nodes, true)
}

// killNodes sends SIGKILL, so the kernel closes the nodes' connections.
func (f *rackFault) killNodes() {
	f.faultTime = f.AddAnnotation("%s crashes", f.rack)
	devcluster.KillAll(f.nodes...)
	f.RecordDuration("last_exit_ms", time.Since(f.faultTime))
}

// pauseNodes sends SIGSTOP, so the nodes' connections stay open.
func (f *rackFault) pauseNodes() (err error) {
	f.faultTime = f.AddAnnotation("%s goes silent", f.rack)
	for _, node := range f.nodes {
		err = errors.Join(err, node.Pause())
	}
	return err
}

// waitForFailover waits until the rack holds no primary and no member that can be removed. It
// records what the control plane did, and returns its events since the fault.
func (f *rackFault) waitForFailover(ctx context.Context) ([]*protocol.ClusterEvent, error) {
	// Polling would compete with the failover for the leader's time.
	if err := SleepFor(ctx, time.Until(f.faultTime.Add(failoverWindow))); err != nil {
		return nil, err
	}
	status, err := f.WaitForStatus(ctx, "the removal of "+f.rack, func(status *operations.Status) bool {
		return status.Shards.Unavailable == 0 && !slices.ContainsFunc(status.Nodes, func(node operations.NodeStatus) bool {
			return (node.Rack == f.rack || node.Name == f.rack) && (node.IsAlive || node.CopyCount > 0)
		})
	})
	if err != nil {
		return nil, err
	}
	events := slices.DeleteFunc(status.Events, func(event *protocol.ClusterEvent) bool {
		return event.StateVersion <= f.stateVersion && (event.Kind != "leader_elected" || event.TimeMs < f.faultTime.UnixMilli())
	})
	counts := map[string]uint32{}
	for _, event := range events {
		counts[event.Kind] += event.Count
		switch event.Kind {
		case "promotion", "removal":
			f.RecordDuration("last_entry_ms", time.UnixMilli(event.TimeMs).Sub(f.faultTime))
		case "leader_elected":
			f.RecordDuration("election_ms", time.UnixMilli(event.TimeMs).Sub(f.faultTime))
		case "node_down":
			f.RecordDuration("last_node_down_ms", time.UnixMilli(event.TimeMs).Sub(f.faultTime))
		}
	}
	f.printEvents(events, f.faultTime)
	f.RecordMetric("raft_entries", float64(status.StateVersion-f.stateVersion))
	if len(events) > 0 && events[0].StateVersion <= f.stateVersion+1 { // The leader keeps only its latest events.
		f.RecordMetric("promotions", float64(counts["promotion"]))
		f.RecordMetric("removals", float64(counts["removal"]))
		f.RecordMetric("healthy_nodes_declared_down", float64(int(counts["node_down"])-len(f.nodes)))
	}
	return events, nil
}

// restartNodes starts the rack's processes again, as after a power cut, and waits for green.
func (f *rackFault) restartNodes(ctx context.Context) (returnTime time.Time, err error) {
	devcluster.KillAll(f.nodes...)
	returnTime = f.AddAnnotation("%s returns", f.rack)
	if err := devcluster.StartAll(f.nodes...); err != nil {
		return returnTime, err
	}
	if err := f.WaitForGreen(ctx); err != nil {
		return returnTime, err
	}
	f.RecordDuration("green_ms", f.AddAnnotation("green").Sub(returnTime))
	return returnTime, f.SetNodesFailed(f.nodes, false)
}

// finishWithoutRack measures another baseline, stops the loads, and then restarts the rack, so that
// all copies can be compared.
func (f *rackFault) finishWithoutRack(ctx context.Context) error {
	if err := f.FinishLoads(ctx); err != nil {
		return err
	}
	f.recordFailover(time.Now().Add(time.Second))
	devcluster.KillAll(f.nodes...)
	return devcluster.StartAll(f.nodes...)
}

// recordFailover records the clients' view, from the fault until end. The loads must be stopped.
func (f *rackFault) recordFailover(end time.Time) {
	f.RecordPhase("failover", f.faultTime, end)
	f.recordP99Ratio("unaffected", bench.SeriesGroupPrefix+unaffectedGroup, f.faultTime, f.faultTime, f.faultTime.Add(failoverWindow))
}
