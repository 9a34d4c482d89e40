package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

// reportPollInterval is short because the polled conditions last only a few hundred milliseconds.
const reportPollInterval = 2 * time.Millisecond

func init() {
	definitions = append(definitions,
		&Definition{Name: "leader-crash", Description: "A rack crashes, and the control-plane leader crashes while the removals are pending",
			IsProxied: isController, Execute: func(ctx context.Context, s *Session) error { return executeLeaderLoss(ctx, s, false) }},
		&Definition{Name: "leader-partition", Description: "A rack crashes, and the control-plane leader is cut off while the removals are pending",
			IsProxied: isController, Execute: func(ctx context.Context, s *Session) error { return executeLeaderLoss(ctx, s, true) }},
		&Definition{Name: "leader-silent", Description: "A rack and the control-plane leader stop answering at the same moment", Execute: executeSilentLeaderLoss},
	)
}

func isController(spec *devcluster.Spec) bool { return spec.Role == devcluster.RoleController }

// releaseObserver finds the first acknowledged write among those that were sent after a rack's
// death to a shard with a copy in it.
type releaseObserver struct {
	fault      *rackFault
	isRackDead atomic.Bool
	firstTime  atomic.Pointer[time.Time]
}

func (o *releaseObserver) interceptRequest(session bench.Session, request *bench.Request, deadline time.Time) error {
	isObserved := o.isRackDead.Load() && request.Action == bench.ActionCreate && o.firstTime.Load() == nil
	err := session.Execute(request, deadline)
	if item := &request.Items[0]; isObserved && err == nil && item.Outcome == bench.OutcomeOK && o.fault.isAffected[o.fault.GetShardNumber(item.Routing)] {
		o.firstTime.CompareAndSwap(nil, new(time.Now()))
	}
	return err
}

// checkOrder fails if that write preceded the first committed removal or promotion.
func (o *releaseObserver) checkOrder(events []*protocol.ClusterEvent) error {
	index := slices.IndexFunc(events, func(event *protocol.ClusterEvent) bool { return event.Kind == "removal" || event.Kind == "promotion" })
	releaseTime := o.firstTime.Load()
	if index < 0 || releaseTime == nil {
		return errors.New("the run has no committed removal, or no acknowledged write to an affected shard")
	}
	commitTime := time.UnixMilli(events[index].TimeMs)
	o.fault.RecordDuration("first_entry_ms", commitTime.Sub(o.fault.faultTime))
	o.fault.RecordDuration("first_release_ms", releaseTime.Sub(o.fault.faultTime))
	if releaseTime.Before(commitTime) {
		return fmt.Errorf("a write to an affected shard was acknowledged %s before the first removal was committed", commitTime.Sub(*releaseTime))
	}
	return nil
}

func executeLeaderLoss(ctx context.Context, s *Session, isPartition bool) error {
	fault, err := s.newRackFault(ctx, firstRack)
	if err != nil {
		return err
	}
	observer := &releaseObserver{fault: fault}
	if err := fault.startLoad(ctx, observer.interceptRequest); err != nil {
		return err
	}
	leader, err := s.Cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	// The leader receives the requests and proposes the removals, but none reaches a follower.
	healFollowers := s.Network.BlockOneWay(processes{leader}, s.Cluster.GetControllers())
	fault.killNodes()
	observer.isRackDead.Store(true)
	if err := fault.waitForPendingRemoval(ctx); err != nil {
		return err
	}
	healLeader := s.Network.BlockBothWays(processes{leader}, s.Cluster.GetControllers())
	healNodes := func() {}
	if isPartition {
		healNodes = s.Network.BlockBothWays(processes{leader}, s.Cluster.GetNodes())
		s.RecordDuration("leader_fault_ms", s.AddAnnotation("leader is cut off").Sub(fault.faultTime))
	} else {
		s.RecordDuration("leader_fault_ms", s.AddAnnotation("leader crashes").Sub(fault.faultTime))
		leader.Kill()
	}
	events, err := fault.waitForFailover(ctx)
	if err != nil {
		return err
	}
	s.AddAnnotation("old leader returns")
	healFollowers()
	healLeader()
	healNodes()
	return errors.Join(devcluster.StartAll(leader), fault.finishWithoutRack(ctx), observer.checkOrder(events))
}

func executeSilentLeaderLoss(ctx context.Context, s *Session) error {
	fault, err := s.startRackFaultLoad(ctx, firstRack, nil)
	if err != nil {
		return err
	}
	leader, err := s.Cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(leader.Pause(), fault.pauseNodes()); err != nil {
		return err
	}
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	s.AddAnnotation("old leader returns")
	return errors.Join(leader.Resume(), fault.finishWithoutRack(ctx))
}

// waitForPendingRemoval waits until a surviving primary reports that it waits for a removal.
func (f *rackFault) waitForPendingRemoval(ctx context.Context) error {
	var primaries processes
	for number, layout := range f.layouts {
		if f.isAffected[number] && layout.Primary.Rack != f.rack {
			primaries = append(primaries, layout.Primary)
		}
	}
	if len(primaries) == 0 {
		return fmt.Errorf("%s holds no replica; raise --shards", f.rack)
	}
	pollCount := 0
	return WaitUntil(ctx, "a pending removal", reportPollInterval, func(ctx context.Context) (bool, error) {
		if pollCount++; time.Since(f.faultTime) > 10*time.Second {
			return false, errors.New("no primary reported one; raise --rate")
		}
		report, err := f.GetLocalReport(ctx, primaries[pollCount%len(primaries)])
		return slices.ContainsFunc(report.Copies, func(copyReport service.CopyReport) bool { return copyReport.PendingRemovalSeconds > 0 }), err
	})
}
