package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

const initializePollInterval = 20 * time.Millisecond

// Initialize makes the controllers at addresses a new cluster, and waits for its first leader. If
// one of them already belongs to a cluster it creates none, and only completes an interrupted
// initialization. It retries unreachable controllers until ctx ends. A new cluster starts at
// clusterVersion, or at the highest version that all controllers support if that is lower.
func Initialize(ctx context.Context, endpoint *transport.Endpoint, addresses []string, clusterVersion uint32) (clusterID string, isCreated bool, err error) {
	if clusterVersion < cluster.PreviousVersion || clusterVersion > cluster.LatestVersion {
		return "", false, fmt.Errorf("--cluster-version is %d, expected %d to %d", clusterVersion, cluster.PreviousVersion, cluster.LatestVersion)
	}
	if err := validateAddresses(addresses); err != nil {
		return "", false, err
	}
	// Concurrent calls meet at the first controller, which accepts only one.
	addresses = slices.Sorted(slices.Values(addresses))
	caller := wire.NewOperatorCaller(endpoint)
	statuses, err := waitForStatuses(ctx, caller, addresses, func(statuses []*wire.ControllerStatus) error {
		if slices.ContainsFunc(statuses, (*wire.ControllerStatus).GetIsStarting) {
			return errors.New("a controller is still starting")
		}
		return nil
	})
	if err != nil {
		return "", false, err
	}
	plan, err := planInitialization(addresses, statuses, clusterVersion)
	if err != nil {
		return "", false, err
	}
	for _, status := range statuses {
		for id, nodeCount := range status.NodeCounts {
			if plan.IsFounder {
				return "", false, fmt.Errorf("%d nodes of cluster %s are connecting to controller %s, and could not join a new cluster; "+
					"run `syncset recover-cluster` to restore theirs, or stop them", nodeCount, id, status.Member.GetName())
			}
		}
	}
	return plan.ClusterId, plan.IsFounder, sendInitialization(ctx, caller, addresses, statuses, plan)
}

// sendInitialization sends plan to the empty controllers among its voters, and waits for a leader.
func sendInitialization(ctx context.Context, caller *wire.Caller, addresses []string, statuses []*wire.ControllerStatus, plan *wire.Initialization) error {
	for i, status := range statuses {
		// A wiped controller has a new id. Only a leader may add it. A restarted sole voter elects itself only after a request.
		if status.ClusterId != "" && len(plan.Voters) > 1 || !wire.ContainsMember(plan.Voters, status.Member.Id) {
			continue
		}
		plan.TargetId = status.Member.Id
		if _, err := caller.Manage(ctx, addresses[i], &wire.ManagementRequest{Initialization: plan}); err != nil {
			return fmt.Errorf("initialize controller at %s (`syncset init` completes this step): %w", addresses[i], err)
		}
	}
	_, err := waitForStatuses(ctx, caller, addresses, func(statuses []*wire.ControllerStatus) error {
		problems := []error{fmt.Errorf("cluster %s exists, but has no leader", plan.ClusterId)}
		for _, status := range statuses {
			if status.IsLeader {
				return nil
			}
			problems = append(problems, fmt.Errorf("controller %s %s", status.Member.GetName(), status.Problem))
		}
		return errors.Join(problems...)
	})
	return err
}

// OverrideRecovery lets the restarted controllers at addresses proceed with a majority of their
// group. If one of their disks is old, committed changes can be lost.
func OverrideRecovery(ctx context.Context, endpoint *transport.Endpoint, addresses []string) error {
	caller, _, err := connectToControllers(ctx, endpoint, addresses)
	if err != nil {
		return err
	}
	return applyRequest(ctx, caller, addresses, &wire.ManagementRequest{OverridesRecovery: true}, func(status *wire.ControllerStatus) error {
		if !status.IsRecovered {
			return fmt.Errorf("controller %s %s", status.Member.GetName(), status.Problem)
		}
		return nil
	})
}

// connectToControllers validates addresses, and waits until each has answered with its status.
func connectToControllers(ctx context.Context, endpoint *transport.Endpoint, addresses []string) (*wire.Caller, []*wire.ControllerStatus, error) {
	if err := validateAddresses(addresses); err != nil {
		return nil, nil, err
	}
	caller := wire.NewOperatorCaller(endpoint)
	statuses, err := waitForStatuses(ctx, caller, addresses, func([]*wire.ControllerStatus) error { return nil })
	return caller, statuses, err
}

// applyRequest sends request to each of addresses, and waits until check returns nil for the status of each.
func applyRequest(ctx context.Context, caller *wire.Caller, addresses []string, request *wire.ManagementRequest, check func(*wire.ControllerStatus) error) error {
	for _, address := range addresses {
		if _, err := caller.Manage(ctx, address, request); err != nil {
			return fmt.Errorf("controller at %s: %w", address, err)
		}
	}
	_, err := waitForStatuses(ctx, caller, addresses, func(statuses []*wire.ControllerStatus) (err error) {
		for _, status := range statuses {
			err = cmp.Or(err, check(status))
		}
		return err
	})
	return err
}

func validateAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("--controllers is empty")
	}
	for i, address := range addresses {
		if err := ValidateAddress(address); err != nil {
			return fmt.Errorf("--controllers: %w", err)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("--controllers lists %s twice", address)
		}
	}
	return nil
}

func planInitialization(addresses []string, statuses []*wire.ControllerStatus, clusterVersion uint32) (*wire.Initialization, error) {
	plan := &wire.Initialization{ClusterId: rand.Text(), IsFounder: true}
	var members []*wire.Member
	for i, status := range statuses {
		for _, other := range members {
			if other.GetName() == status.Member.GetName() {
				return nil, fmt.Errorf("the controllers at %s and %s have the same name %s", other.Address, addresses[i], other.GetName())
			}
		}
		members = append(members, status.Member)
		switch {
		case status.ClusterId == "":
		case plan.IsFounder:
			plan = &wire.Initialization{ClusterId: status.ClusterId, Voters: status.Voters, ClusterVersion: status.InitialClusterVersion}
		case status.ClusterId != plan.ClusterId:
			return nil, fmt.Errorf("the controllers belong to different clusters, %s and %s", plan.ClusterId, status.ClusterId)
		}
	}
	if plan.IsFounder {
		plan.Voters, plan.ClusterVersion = members, clusterVersion
		for _, status := range statuses {
			plan.ClusterVersion = min(plan.ClusterVersion, status.MaxClusterVersion)
		}
	}
	return plan, nil
}

// waitForStatuses polls until all addresses answer and check returns nil. When ctx ends it returns
// the last reason.
func waitForStatuses(ctx context.Context, caller *wire.Caller, addresses []string, check func([]*wire.ControllerStatus) error) ([]*wire.ControllerStatus, error) {
	var statuses []*wire.ControllerStatus
	err := timeutil.RetryUntilSuccess(ctx, initializePollInterval, func(ctx context.Context) (err error) {
		statuses = nil
		for i, result := range caller.GetStatuses(ctx, addresses, wire.OperatorCallTimeout) {
			if result.Err != nil {
				err = errors.Join(err, fmt.Errorf("controller at %s is unreachable: %w", addresses[i], result.Err))
			}
			statuses = append(statuses, result.Status)
		}
		if err != nil {
			return err
		}
		return check(statuses)
	})
	return statuses, err
}
