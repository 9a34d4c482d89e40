package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"syncset/internal/httpapi/operations"
)

func init() {
	definitions = append(definitions,
		&Definition{Name: "add-nodes", Description: "One node joins each rack, and copies move to them", Execute: newMaintenance(addNodes)},
		&Definition{Name: "remove-node", Description: "A node is drained and removed", Execute: newMaintenance(removeNode)},
		&Definition{Name: "replica-count", Description: "The index gets one more replica, and loses it again", Execute: newMaintenance(changeReplicaCount)},
		&Definition{Name: "rolling-restart", Description: "Every node in turn gets SIGTERM and is started again", Execute: newMaintenance(restartEveryNode)},
	)
}

// newMaintenance returns a Definition.Execute that performs operation between two baselines.
func newMaintenance(operation func(context.Context, *Session) error) func(context.Context, *Session) error {
	return func(ctx context.Context, s *Session) error {
		if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
			return err
		}
		startTime := time.Now()
		if err := operation(ctx, s); err != nil {
			return err
		}
		s.RecordDuration("operation_ms", s.AddAnnotation("done").Sub(startTime))
		if err := s.FinishLoads(ctx); err != nil {
			return err
		}
		s.RecordPhase("baseline", s.MainRun.GetStartTime(), startTime)
		s.RecordPhase("operation", startTime, time.Now().Add(time.Second))
		return nil
	}
}

func addNodes(ctx context.Context, s *Session) error {
	s.AddAnnotation("%d nodes join", s.Options.Cluster.RackCount)
	for range s.Options.Cluster.RackCount {
		if _, err := s.Cluster.AddNode(""); err != nil {
			return err
		}
	}
	if err := s.WaitForGreen(ctx); err != nil {
		return err
	}
	return s.waitForBalance(ctx)
}

func removeNode(ctx context.Context, s *Session) error {
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	node := s.Cluster.GetNodes()[0]
	s.AddAnnotation("%s drains", node.Name)
	drainContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := operator.SetDraining(ctx, node.Name, true); err != nil {
		return err
	}
	if _, err := operator.WaitUntilDrained(drainContext, node.Name, func(int) {}); err != nil {
		return err
	}
	s.AddAnnotation("%s is removed", node.Name)
	if err := errors.Join(s.SetNodesFailed(processes{node}, true), operator.RemoveNode(ctx, node.Name)); err != nil {
		return err
	}
	return WaitUntil(ctx, "the exit of the removed node", statusPollInterval, func(context.Context) (bool, error) { return node.TakeExitError() != nil, nil })
}

func changeReplicaCount(ctx context.Context, s *Session) error {
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	for _, replicaCount := range []int{ReplicaCount + 1, ReplicaCount} {
		s.AddAnnotation("%d replicas", replicaCount)
		settings := map[string]any{"index": map[string]int{"number_of_replicas": replicaCount}}
		if err := operator.Client.SendJSON(ctx, http.MethodPut, "/"+IndexName+"/_settings", settings, nil); err != nil {
			return err
		}
		_, err := s.WaitForStatus(ctx, fmt.Sprintf("%d replicas of every shard", replicaCount), func(status *operations.Status) bool {
			return status.Health == "green" && countCopies(status) == (1+replicaCount)*status.Shards.Total
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// countCopies returns the number of in-sync copies of all shards.
func countCopies(status *operations.Status) (count int) {
	for _, node := range status.Nodes {
		count += node.CopyCount
	}
	return count
}

func restartEveryNode(ctx context.Context, s *Session) error {
	s.AddAnnotation("restarts begin")
	for _, node := range s.Cluster.GetNodes() {
		// The node's own clients have to reconnect, so they are reported apart.
		if err := errors.Join(s.SetNodesFailed(processes{node}, true), s.RestartNode(ctx, node), s.SetNodesFailed(processes{node}, false)); err != nil {
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
	}
	return nil
}
