package chaos

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
)

const (
	// convergenceTimeout bounds the recovery of a cluster that has no more faults.
	convergenceTimeout = 90 * time.Second
	retryInterval      = 50 * time.Millisecond
)

// retryUntilTimeout calls check until it succeeds, for at most convergenceTimeout.
func retryUntilTimeout(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, convergenceTimeout, fmt.Errorf("not recovered within %s", convergenceTimeout))
	defer cancel()
	err := check(ctx)
	for err != nil {
		if !timeutil.SleepFor(ctx, retryInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		// The error of a check that the timeout interrupted says less than the previous one.
		if latest := check(ctx); latest == nil || ctx.Err() == nil {
			err = latest
		}
	}
	return nil
}

// WaitForConvergence waits until all controllers are healthy voters, all nodes report green and all
// copies are equal. It fails at once if copies differ or a process exits.
func WaitForConvergence(ctx context.Context, cluster *devcluster.Cluster) error {
	var differenceError error
	err := devcluster.WatchExits(ctx, cluster.GetProcesses(), func(ctx context.Context) error {
		return retryUntilTimeout(ctx, func(ctx context.Context) error {
			if err := checkHealth(ctx, cluster); err != nil {
				return err
			}
			activeClient, err := cluster.GetClient()
			if err != nil {
				return err
			}
			verification, err := activeClient.VerifyCopies(ctx)
			if len(verification.Differences) > 0 {
				differenceError, err = err, nil
			}
			if err != nil || differenceError != nil {
				return err
			}
			// The first check can predate the detection of a fault; verification cannot.
			return checkHealth(ctx, cluster)
		})
	})
	if differenceError != nil {
		return differenceError
	}
	return err
}

func checkHealth(ctx context.Context, cluster *devcluster.Cluster) error {
	nodes := cluster.GetActiveNodes()
	for _, node := range nodes {
		nodeClient, err := cluster.GetClient(node)
		if err != nil {
			return err
		}
		if health, err := nodeClient.GetHealth(ctx); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		} else if health.Status != "green" || health.NodeCount != len(nodes) {
			return fmt.Errorf("%s reports %+v, expected green with %d nodes", node.Name, health, len(nodes))
		}
	}
	activeClient, err := cluster.GetClient()
	if err != nil {
		return err
	}
	var report struct{ Controllers []*protocol.ControllerInfo }
	if err := activeClient.SendJSON(ctx, http.MethodGet, "/_syncset/nodes", nil, &report); err != nil {
		return err
	}
	for _, controller := range report.Controllers {
		if !controller.IsVoter || controller.Problem != "" {
			return fmt.Errorf("%s has is_voter=%t and problem %q", controller.Name, controller.IsVoter, controller.Problem)
		}
	}
	if expectedCount := len(cluster.GetControllers()); len(report.Controllers) != expectedCount {
		return fmt.Errorf("the control plane reports %d controllers, expected %d", len(report.Controllers), expectedCount)
	}
	return nil
}
