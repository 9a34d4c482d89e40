package devcluster

import (
	"context"
	"fmt"
	"time"

	"syncset/internal/timeutil"
)

const (
	// recoveryTimeout bounds the recovery of a cluster that has no more faults.
	recoveryTimeout       = 90 * time.Second
	recoveryRetryInterval = 50 * time.Millisecond
)

// RetryUntilRecovered calls check until it succeeds, for as long as a cluster may take to recover.
func RetryUntilRecovered(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("not recovered within %s", recoveryTimeout))
	defer cancel()
	return timeutil.RetryUntilSuccess(ctx, recoveryRetryInterval, check)
}

// WaitForConvergence waits until all controllers are healthy voters, all nodes report green and all
// copies are equal. It fails at once if copies differ or a process exits.
func (c *Cluster) WaitForConvergence(ctx context.Context) error {
	return c.watchExits(ctx, func(ctx context.Context) error {
		return RetryUntilRecovered(ctx, func(ctx context.Context) error {
			if err := c.checkHealth(ctx); err != nil {
				return err
			}
			activeClient, err := c.GetClient()
			if err != nil {
				return err
			}
			if verification, err := activeClient.VerifyCopies(ctx); len(verification.Differences) > 0 {
				return timeutil.StopRetrying(err)
			} else if err != nil {
				return err
			}
			// The first check can predate the detection of a fault; verification cannot.
			return c.checkHealth(ctx)
		})
	})
}

func (c *Cluster) checkHealth(ctx context.Context) error {
	nodes := c.GetActiveNodes()
	for _, node := range nodes {
		nodeClient, err := c.GetClient(node)
		if err != nil {
			return err
		}
		if health, err := nodeClient.GetHealth(ctx); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		} else if health.Status != "green" || health.NodeCount != len(nodes) {
			return fmt.Errorf("%s reports %+v, expected green with %d nodes", node.Name, health, len(nodes))
		}
	}
	activeClient, err := c.GetClient()
	if err != nil {
		return err
	}
	report, err := activeClient.GetProcessReports(ctx, false)
	if err != nil {
		return err
	}
	for _, controller := range report.Controllers {
		if !controller.IsVoter || controller.Problem != "" && !controller.IsSlow {
			return fmt.Errorf("%s has is_voter=%t and problem %q", controller.Name, controller.IsVoter, controller.Problem)
		}
	}
	if expectedCount := len(c.GetControllers()); len(report.Controllers) != expectedCount {
		return fmt.Errorf("the control plane reports %d controllers, expected %d", len(report.Controllers), expectedCount)
	}
	return nil
}
