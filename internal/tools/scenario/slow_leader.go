package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
)

const (
	slowLeaderSyncDelay    = 900 * time.Millisecond
	slowLeaderMessageDelay = 100 * time.Millisecond
	// A short pause exceeds the silence that an early election needs, but not Raft's timeout.
	shortPauseDuration = 90 * time.Millisecond
	shortPauseCount    = 8
)

func init() {
	adjustDefaults := func(o *Options) {
		o.selectSmallCluster()
		o.Cluster.ControllerCount, o.Duration = 5, 4*time.Second
	}
	definitions = append(definitions,
		&Definition{
			Name: "slow-leader-disk", Description: "Each sync of the leader takes 900 ms, and a node goes silent after --duration", AdjustDefaults: adjustDefaults,
			FaultyDisks: []string{"controller0", "controller1", "controller2", "controller3", "controller4"},
			Execute: func(ctx context.Context, s *Session) error {
				return executeSlowLeader(ctx, s, func(leader *devcluster.Process) func() {
					isSync := func(operation diskfault.Operation) bool { return operation.Action == diskfault.ActionSync }
					return s.Disks.Inject(leader, diskfault.Fault{Effect: diskfault.Slow, Delay: slowLeaderSyncDelay, IsAffected: isSync}).End
				})
			},
		},
		&Definition{
			Name: "slow-leader-network", Description: "The leader's messages are 100 ms late, and a node goes silent after --duration", AdjustDefaults: adjustDefaults,
			IsProxied: isController,
			Execute: func(ctx context.Context, s *Session) error {
				return executeSlowLeader(ctx, s, func(leader *devcluster.Process) func() {
					return s.Network.AddDelay(processes{leader}, s.Cluster.GetProcesses(), slowLeaderMessageDelay)
				})
			},
		},
		&Definition{
			Name: "cut-off-gateways", Description: "Two gateways reach no node, and the leader pauses for 90 ms once per --duration, eight times",
			AdjustDefaults: func(o *Options) {
				adjustDefaults(o)
				o.Cluster.GatewayCount = 2
			},
			IsProxied: func(spec *devcluster.Spec) bool { return spec.Role == devcluster.RoleNode }, Execute: executeCutOffGateways,
		},
	)
}

// listElections returns the times of the elections after startTime that status knows.
func listElections(status *operations.Status, startTime time.Time) (times []time.Time) {
	for _, event := range status.Events {
		if event.Kind == "leader_elected" && event.TimeMs >= startTime.UnixMilli() {
			times = append(times, time.UnixMilli(event.TimeMs))
		}
	}
	return times
}

func executeSlowLeader(ctx context.Context, s *Session, inject func(leader *devcluster.Process) (undo func())) error {
	fault, err := s.startRackFaultLoad(ctx, faultyNodeName, nil)
	if err != nil {
		return err
	}
	leader, err := s.Cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	slowTime, undo := s.AddAnnotation("%s becomes slow", leader.Name), sync.OnceFunc(inject(leader))
	defer undo()
	if err := SleepFor(ctx, s.Options.Duration); err != nil {
		return err
	}
	if err := fault.pauseNodes(); err != nil {
		return err
	}
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	if times := listElections(status, slowTime); len(times) > 0 {
		s.RecordDuration("handover_ms", times[0].Sub(slowTime))
	}
	reported := slices.DeleteFunc(status.Controllers, func(controller operations.ControllerStatus) bool {
		return controller.Name != leader.Name || controller.Problem == ""
	})
	s.RecordMetric("slow_leader_reported", float64(len(reported)))
	undo()
	return fault.finishWithoutRack(ctx)
}

func executeCutOffGateways(ctx context.Context, s *Session) error {
	gateways := s.Cluster.GetGateways()
	gatewayClient, err := s.Cluster.GetClient(gateways...)
	if err != nil {
		return err
	}
	defer s.Network.BlockBothWays(gateways, s.Cluster.GetNodes())()
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests.Go(func() {
		for number := 0; SleepFor(ctx, 20*time.Millisecond) == nil; number++ {
			requests.Go(func() {
				requestContext, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				// It times out, and makes the gateway suspect the node.
				_, _ = gatewayClient.SelectEndpoint(number%len(gateways)).Send(requestContext, http.MethodGet, fmt.Sprintf("/%s/_doc/%d", IndexName, number), nil)
			})
		}
	})
	electionCount := 0
	for range shortPauseCount {
		leader, err := s.Cluster.FindLeader(ctx)
		if err != nil {
			return err
		}
		if err := SleepFor(ctx, s.Options.Duration-time.Second); err != nil {
			return err
		}
		pauseTime := time.Now()
		if err := errors.Join(leader.Pause(), SleepFor(ctx, shortPauseDuration), leader.Resume(), SleepFor(ctx, time.Second)); err != nil {
			return err
		}
		status, err := s.GetStatus(ctx)
		if err != nil {
			return err
		}
		electionCount += len(listElections(status, pauseTime))
	}
	s.RecordMetric("elections", float64(electionCount))
	return nil
}
