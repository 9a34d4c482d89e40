package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/timeutil"
	"syncset/internal/tools/admin"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
)

const (
	// waitTimeout bounds each wait for the cluster. It allows for a heavily loaded machine.
	waitTimeout        = 3 * time.Minute
	statusPollInterval = 100 * time.Millisecond
)

type processes = []*devcluster.Process

// Session is a scenario's access to its cluster, its loads and its report.
type Session struct {
	Options Options
	Cluster *devcluster.Cluster
	// Network is nil unless the Definition has IsProxied.
	Network *chaos.Network
	// Disks is nil unless the Definition has FaultyDisks.
	Disks *devcluster.Disks
	// MainRun is set by StartMainLoad.
	MainRun *bench.Run
	// parallelRuns started with MainRun. The report's timeline and summary include them.
	parallelRuns []*bench.Run

	indexSettings *protocol.IndexSettings
	loads         []*Load
	// unusedProxies holds the proxy address of each process that does not advertise it.
	unusedProxies map[string]string
	figuresMutex  sync.Mutex
	report        *Report
	// recoveryError fails the run, but unlike an error of Execute it does not skip the read-back.
	recoveryError error
}

// AddAnnotation marks the present moment on the main load's timeline, and returns it.
func (s *Session) AddAnnotation(format string, arguments ...any) time.Time {
	s.MainRun.AddAnnotation(fmt.Sprintf(format, arguments...))
	return time.Now()
}

// GetShardNumber returns the shard of IndexName that holds a routing key.
func (s *Session) GetShardNumber(routingKey []byte) int {
	return int(document.GetShardNumber(s.indexSettings, string(routingKey)))
}

// GetOperator returns a client of the last active node. Scenarios fail the first ones.
func (s *Session) GetOperator() (admin.Operator, error) {
	nodeClient, err := s.Cluster.GetClient(s.getOperatorNodes()...)
	return admin.Operator{Client: nodeClient}, err
}

func (s *Session) getOperatorNodes() processes {
	nodes := s.Cluster.GetActiveNodes()
	return nodes[max(0, len(nodes)-1):]
}

// WaitForStatus polls the operator's node until it has a leader and isSatisfied accepts its status.
func (s *Session) WaitForStatus(ctx context.Context, description string, isSatisfied func(*operations.Status) bool) (status *operations.Status, err error) {
	operator, err := s.GetOperator()
	if err != nil {
		return nil, err
	}
	err = WaitUntil(ctx, description, statusPollInterval, func(ctx context.Context) (bool, error) {
		status, err = operator.GetStatus(ctx)
		return err == nil && status.Leader != "" && isSatisfied(status), err
	})
	return status, err
}

// GetStatus returns a status that includes the control-plane leader's events.
func (s *Session) GetStatus(ctx context.Context) (*operations.Status, error) {
	return s.WaitForStatus(ctx, "a control-plane leader", func(*operations.Status) bool { return true })
}

// WaitForGreen waits until the operator's node reports green, with every active node alive.
func (s *Session) WaitForGreen(ctx context.Context) error {
	return s.waitForGreenOn(ctx, s.getOperatorNodes()...)
}

func (s *Session) waitForGreenOn(ctx context.Context, nodes ...*devcluster.Process) error {
	nodeClient, err := s.Cluster.GetClient(nodes...)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return nodeClient.WaitForGreen(ctx, len(s.Cluster.GetActiveNodes()))
}

// RestartNode stops a node with SIGTERM, starts it with additional flags, and waits until it reports green.
func (s *Session) RestartNode(ctx context.Context, node *devcluster.Process, flags ...string) error {
	if err := node.Stop(); err != nil {
		return err
	}
	node.Command = append(node.Command, flags...)
	if err := node.Start(); err != nil {
		return err
	}
	return s.waitForGreenOn(ctx, node) // Another node's green could predate the restart.
}

// RestartBehindProxy is RestartNode for a node that Definition.IsProxied did not select. A link between
// two proxied processes can be blocked, whichever of them dials.
func (s *Session) RestartBehindProxy(ctx context.Context, node *devcluster.Process, flags ...string) error {
	return s.RestartNode(ctx, node, append(flags, "--transport-advertise", s.unusedProxies[node.Name])...)
}

// WaitUntil calls check every interval until it returns true or an error, for at most waitTimeout.
func WaitUntil(ctx context.Context, description string, interval time.Duration, check func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	err := timeutil.RetryUntilSuccess(ctx, interval, func(ctx context.Context) error {
		if isDone, err := check(ctx); isDone || err != nil {
			return timeutil.StopRetrying(err)
		}
		return errors.New("the condition is false")
	})
	if err != nil {
		return fmt.Errorf("wait for %s: %w", description, err)
	}
	return nil
}

// SleepFor returns ctx's error if it ends first.
func SleepFor(ctx context.Context, duration time.Duration) error {
	if !timeutil.SleepFor(ctx, duration) {
		return ctx.Err()
	}
	return nil
}
