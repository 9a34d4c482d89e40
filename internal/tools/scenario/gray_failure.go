package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
)

const (
	// faultyNodeName holds primaries and replicas. Each kind of shard has its own latency series.
	faultyNodeName = "node0"
	primaryGroup   = "faulty primary"
	replicaGroup   = "faulty replica"
	// recoveryDelay after the fault, latency should be back to normal.
	recoveryDelay = 2 * time.Second
	// settlingDelay also covers the 3 s that naming a stuttering node may take, and the removal of its copies.
	settlingDelay = 4 * time.Second

	slowDiskDelay = 100 * time.Millisecond
	slowNodeDelay = 80 * time.Millisecond
	// A flapping node is paused for flapPeriod, and then runs for as long.
	flapPeriod = time.Second
	// A stuttering node's pauses are too short for it to be declared down.
	stutterPause, stutterRun = 40 * time.Millisecond, 30 * time.Millisecond
)

// grayFault degrades a node that the control plane may still hear.
type grayFault struct {
	name, description string
	needsDisk         bool
	needsProxies      bool
	// failsClients says that the node cannot serve its own clients, which are then reported apart.
	failsClients bool
	// blocksPrimaries says that the fault lasts at least until the node has no primaries.
	blocksPrimaries bool
	inject          func(s *Session, node *devcluster.Process) (undo func() error, err error)
}

var grayFaults = []grayFault{
	{name: "slow-disk", description: "Each write and sync of a node's disk takes 100 ms", needsDisk: true, blocksPrimaries: true, inject: buildWriteFault(diskfault.Slow)},
	{name: "slow-node", description: "A node's messages to other nodes are 80 ms late", needsProxies: true, failsClients: true, blocksPrimaries: true, inject: delayMessages},
	{name: "hung-disk", description: "A node's disk completes no write", needsDisk: true, blocksPrimaries: true, inject: buildWriteFault(diskfault.Hang)},
	{name: "bad-link", description: "Two nodes cannot reach each other", needsProxies: true,
		inject: func(s *Session, node *devcluster.Process) (func() error, error) {
			return s.blockPeers(node, s.Cluster.GetNodes()[1:2]), nil
		}},
	{name: "isolated-primary", description: "A node reaches the controllers but no other node", needsProxies: true, failsClients: true, blocksPrimaries: true,
		inject: func(s *Session, node *devcluster.Process) (func() error, error) {
			return s.blockPeers(node, s.Cluster.GetNodes()), nil
		}},
	{name: "flapping-node", description: "A node is paused for every other second", failsClients: true, blocksPrimaries: true, inject: buildPauseFault(flapPeriod, flapPeriod)},
	{name: "stuttering-node", description: "A node is paused for 40 of every 70 ms", failsClients: true, blocksPrimaries: true, inject: buildPauseFault(stutterPause, stutterRun)},
}

func init() {
	for _, fault := range grayFaults {
		definition := &Definition{
			Name: fault.name, Description: fault.description + " for --duration", Execute: fault.executeScenario,
			AdjustDefaults: func(o *Options) {
				o.selectSmallCluster()
				o.Cluster.NodeCount, o.ShardCount, o.Duration = 9, 90, 20*time.Second
			},
		}
		if fault.needsProxies {
			definition.IsProxied = func(spec *devcluster.Spec) bool { return spec.Role == devcluster.RoleNode }
		}
		if fault.needsDisk {
			definition.FaultyDisks = []string{faultyNodeName}
		}
		definitions = append(definitions, definition)
	}
}

func buildWriteFault(effect diskfault.Effect) func(*Session, *devcluster.Process) (func() error, error) {
	return func(s *Session, node *devcluster.Process) (func() error, error) {
		injection := s.Disks.Inject(node, diskfault.Fault{Effect: effect, Delay: slowDiskDelay, IsAffected: diskfault.Operation.IsWriteOrSync})
		return func() error {
			injection.End()
			return nil
		}, nil
	}
}

func (s *Session) blockPeers(node *devcluster.Process, peers processes) (undo func() error) {
	heal := s.Network.BlockBothWays(processes{node}, peers)
	return func() error {
		heal()
		return nil
	}
}

func delayMessages(s *Session, node *devcluster.Process) (undo func() error, err error) {
	removeDelay := s.Network.AddDelay(processes{node}, s.Cluster.GetNodes(), slowNodeDelay)
	return func() error {
		removeDelay()
		return nil
	}, nil
}

func buildPauseFault(pauseDuration, runDuration time.Duration) func(*Session, *devcluster.Process) (func() error, error) {
	return func(_ *Session, node *devcluster.Process) (func() error, error) {
		return startPausing(node, pauseDuration, runDuration), nil
	}
}

func startPausing(node *devcluster.Process, pauseDuration, runDuration time.Duration) (undo func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = node.Pause()
			_ = SleepFor(ctx, pauseDuration) // Cancellation ends the loop.
			err = errors.Join(err, node.Resume())
			_ = SleepFor(ctx, runDuration)
		}
		result <- err
	}()
	return func() error {
		cancel()
		return <-result
	}
}

func (f grayFault) executeScenario(ctx context.Context, s *Session) error {
	node, err := s.Cluster.FindProcess(faultyNodeName)
	if err != nil {
		return err
	}
	if err := s.startLoadByRole(ctx, node); err != nil {
		return err
	}
	before, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := s.SetNodesFailed(processes{node}, f.failsClients); err != nil {
		return err
	}
	faultTime := s.AddAnnotation("%s on %s", f.name, node.Name)
	undo, err := f.inject(s, node)
	if err != nil {
		return err
	}
	if err = SleepFor(ctx, s.Options.Duration); err == nil && f.blocksPrimaries {
		_, err = s.WaitForStatus(ctx, "the promotions", func(status *operations.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(other operations.NodeStatus) bool { return other.Name == node.Name && other.PrimaryCount == 0 }) ||
				s.Options.IsVerdictOptional != nil && s.Options.IsVerdictOptional()
		})
	}
	if err == nil {
		err = s.recordRoleChanges(ctx, before, faultTime)
	}
	endTime := s.AddAnnotation("fault ends")
	if err := errors.Join(err, undo()); err != nil {
		return err
	}
	if err := s.WaitForGreen(ctx); err != nil {
		return err
	}
	s.RecordDuration("green_ms", s.AddAnnotation("green").Sub(endTime))
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	s.RecordPhase("fault", faultTime, endTime)
	s.RecordPhase("recovered", faultTime.Add(recoveryDelay), endTime)
	for name, group := range map[string]string{"recovered_primary": primaryGroup, "recovered_replica": replicaGroup} {
		s.recordP99Ratio(name, bench.SeriesGroupPrefix+group, faultTime, faultTime.Add(recoveryDelay), endTime)
	}
	if s.Options.Duration > settlingDelay {
		s.recordP99Ratio("settled_writes", bench.SeriesWrites, faultTime, faultTime.Add(settlingDelay), endTime)
	}
	return nil
}

// startLoadByRole runs the main load's baseline, with series by the role of node in the request's shard.
func (s *Session) startLoadByRole(ctx context.Context, node *devcluster.Process) error {
	layouts, err := s.ListShardLayouts(ctx)
	if err != nil {
		return err
	}
	classify := func(routingKey []byte) string {
		switch layout := layouts[s.GetShardNumber(routingKey)]; {
		case layout.Primary == node:
			return primaryGroup
		case slices.Contains(layout.Replicas, node):
			return replicaGroup
		}
		return ""
	}
	return s.StartMainLoad(ctx, MainLoadOptions{Adjust: func(load *bench.Load) { load.Classify = classify }})
}

// recordRoleChanges records which nodes have lost roles since before, and when.
func (s *Session) recordRoleChanges(ctx context.Context, before *operations.Status, faultTime time.Time) error {
	after, events, err := s.recordChanges(ctx, before, faultTime)
	if err != nil {
		return err
	}
	promotionCount := uint32(0)
	for _, event := range slices.Backward(events) {
		if event.Kind == "promotion" || event.Kind == "handoff" {
			promotionCount += event.Count
		}
		s.RecordDuration("first_"+event.Kind+"_ms", time.UnixMilli(event.TimeMs).Sub(faultTime))
	}
	s.RecordMetric("promotions", float64(promotionCount))
	lostRoleCount := 0
	for index, node := range after.Nodes {
		if earlier := before.Nodes[index]; node.Name == faultyNodeName {
			s.RecordMetric("faulty_node_primaries", float64(node.PrimaryCount))
			s.RecordMetric("faulty_node_copies", float64(node.CopyCount))
		} else {
			lostRoleCount += max(0, earlier.CopyCount-node.CopyCount)
		}
	}
	s.RecordMetric("healthy_nodes_lost_copies", float64(lostRoleCount))
	return nil
}
