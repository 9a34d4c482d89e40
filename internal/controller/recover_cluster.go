package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

const (
	collectionPollInterval = 200 * time.Millisecond
	// minCollectionDuration lets every running node connect, so that a node with an old state and a short list of
	// nodes does not complete the collection alone.
	minCollectionDuration = 2 * time.Second
	// initializationTimeout bounds the steps after the collection, which can use up the command's timeout.
	initializationTimeout = time.Minute
)

// ErrDataLossNotAccepted is returned by RecoverCluster together with the risks.
var ErrDataLossNotAccepted = errors.New("the recovery could lose acknowledged writes, so the controllers are unchanged and the nodes serve nothing; " +
	"start the missing nodes and repeat the command, or repeat it with --accept-data-loss")

// RecoverCluster makes the empty controllers at addresses the control plane of the cluster whose nodes connect
// to them. It waits up to timeout for all nodes to stop serving and report. risks describes what may be lost.
func RecoverCluster(ctx context.Context, endpoint *transport.Endpoint, addresses []string, timeout time.Duration, acceptsDataLoss bool) (state *cluster.State, risks []string, err error) {
	addresses = slices.Sorted(slices.Values(addresses))
	collectionContext, cancelCollection := context.WithTimeout(ctx, timeout)
	defer cancelCollection()
	caller, statuses, err := connectToControllers(collectionContext, endpoint, addresses)
	if err != nil {
		return nil, nil, err
	}
	if err := checkControllersEmpty(statuses); err != nil {
		return nil, nil, err
	}
	for _, status := range statuses {
		if status.MaxClusterVersion < cluster.LatestVersion {
			return nil, nil, fmt.Errorf("controller %s runs the previous release; upgrade it, or run the command of that release", status.Member.GetName())
		}
	}
	initialization, err := planInitialization(addresses, statuses, cluster.PreviousVersion)
	if err != nil {
		return nil, nil, err
	}
	plan, err := collectReports(collectionContext, caller, addresses[0])
	if err != nil {
		return nil, nil, err
	}
	for _, name := range plan.MissingNodes {
		risks = append(risks, "node "+name+" has not reported")
	}
	if plan.PendingNodeCount > 0 {
		risks = append(risks, fmt.Sprintf("%d connected nodes have not reported; they have a hung disk or still reach a leader", plan.PendingNodeCount))
	}
	if risks = append(risks, plan.Risks...); len(risks) > 0 && !acceptsDataLoss {
		return nil, risks, ErrDataLossNotAccepted
	}
	if state, err = wire.DecodeState(plan.State); err != nil {
		return nil, nil, err
	}
	initialization.ClusterId, initialization.ClusterVersion, initialization.RecoveredState = state.ClusterID, state.RequiredVersion, plan.State
	ctx, cancel := context.WithTimeout(ctx, initializationTimeout)
	defer cancel()
	return state, risks, sendInitialization(ctx, caller, addresses, statuses, initialization)
}

// checkControllersEmpty gives no unconditional advice to empty a directory, because an earlier run may have filled it.
func checkControllersEmpty(statuses []*wire.ControllerStatus) error {
	if index := slices.IndexFunc(statuses, (*wire.ControllerStatus).GetIsLeader); index >= 0 {
		return fmt.Errorf("cluster %s already has the leader %s, as after a completed recovery, so nothing was changed; check `syncset status`. "+
			"Only if nodes exit with \"has lost committed changes\", follow \"Lost controller majority\" in the runbook", statuses[index].ClusterId, statuses[index].Member.GetName())
	}
	for _, status := range statuses {
		if status.ClusterId != "" {
			return fmt.Errorf("controller %s already belongs to cluster %s, so nothing was changed; check what it waits for with `syncset status --controllers`. "+
				"Only if most controllers have lost their disks, restart all with empty data directories and repeat this command", status.Member.GetName(), status.ClusterId)
		}
	}
	return nil
}

// collectReports returns the first plan that has all reports, or the last one when ctx ends.
func collectReports(ctx context.Context, caller *wire.Caller, address string) (plan *wire.RecoveryPlan, _ error) {
	request, startTime := &wire.ManagementRequest{CollectionId: rand.Uint64() | 1}, time.Now()
	for {
		var response wire.ManagementResponse
		if err := caller.Call(ctx, address, request, &response); err == nil && response.Error == "" {
			plan = response.RecoveryPlan
		} else if ctx.Err() == nil {
			return nil, fmt.Errorf("controller at %s: %w", address, errors.Join(err, errors.New(response.Error)))
		}
		hasState := len(plan.GetState()) > 0
		isComplete := hasState && len(plan.MissingNodes) == 0 && plan.PendingNodeCount == 0 && time.Since(startTime) >= minCollectionDuration
		switch {
		case isComplete:
			return plan, nil
		case timeutil.SleepFor(ctx, collectionPollInterval):
		case !errors.Is(ctx.Err(), context.DeadlineExceeded):
			return nil, ctx.Err()
		case hasState:
			return plan, nil
		default:
			return nil, fmt.Errorf("no node has reported a saved cluster state to the controller at %s (%d are connected); "+
				"start the nodes with this release and that address in --controllers", address, plan.GetPendingNodeCount())
		}
	}
}

// seedSnapshot replaces the first Raft entry of a recovered cluster by a snapshot with its state. All founders
// store the same one. A controller that joins later gets the snapshot, since no log has that entry.
func (m *member) seedSnapshot(snapshots raft.SnapshotStore) error {
	existing, err := snapshots.List()
	if err != nil {
		return err
	}
	if len(existing) == 0 {
		state, err := wire.DecodeState(m.initialization.RecoveredState)
		if err != nil {
			return err
		}
		sink, err := snapshots.Create(raft.SnapshotVersionMax, 1, 1, buildConfiguration(m.initialization.Voters), 1, m)
		if err != nil {
			return err
		}
		if err := (encodedState{state}).Persist(sink); err != nil {
			return errors.Join(err, sink.Cancel())
		}
		if err := sink.Close(); err != nil {
			return err
		}
	}
	return m.store.DeleteRange(1, 1)
}
