package scenario

import (
	"context"
	"math"
	"time"

	"syncset/internal/httpapi/operations"
)

const firstRack = "rack0"

func init() {
	definitions = append(definitions,
		&Definition{Name: "rack-crash", Description: "A rack's processes are killed, and return after --duration",
			Execute: func(ctx context.Context, s *Session) error { return executeRackLoss(ctx, s, firstRack, false) }},
		&Definition{Name: "rack-silent", Description: "A rack stops answering with its connections open, and restarts after --duration",
			Execute: func(ctx context.Context, s *Session) error { return executeRackLoss(ctx, s, firstRack, true) }},
		&Definition{Name: "node-silent", Description: "One node stops answering with its connections open, and restarts after --duration",
			Execute: func(ctx context.Context, s *Session) error { return executeRackLoss(ctx, s, faultyNodeName, true) }},
	)
}

func executeRackLoss(ctx context.Context, s *Session, rack string, isSilent bool) error {
	fault, err := s.startRackFaultLoad(ctx, rack, nil)
	if err != nil {
		return err
	}
	if !isSilent {
		fault.killNodes()
	} else if err := fault.pauseNodes(); err != nil {
		return err
	}
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	if err := SleepFor(ctx, time.Until(fault.faultTime.Add(s.Options.Duration))); err != nil {
		return err
	}
	returnTime, err := fault.restartNodes(ctx)
	if err != nil {
		return err
	}
	if err := s.waitForBalance(ctx); err != nil {
		return err
	}
	s.RecordDuration("rebalanced_ms", s.AddAnnotation("primaries balanced").Sub(returnTime))
	if err := s.FinishLoads(ctx); err != nil {
		return err
	}
	fault.recordFailover(returnTime)
	s.RecordPhase("return", returnTime, time.Now().Add(time.Second))
	snapshotCount, err := s.CountSnapshots(ctx)
	s.RecordMetric("snapshots", float64(snapshotCount))
	return err
}

// waitForBalance waits until the cluster is green, no copy is moving, and each node's primaries and
// copies are within a tenth of the mean, or within two.
func (s *Session) waitForBalance(ctx context.Context) error {
	isNearMean := func(count, total, nodeCount int) bool {
		mean := float64(total) / float64(nodeCount)
		return math.Abs(float64(count)-mean) <= max(2, mean/10)
	}
	_, err := s.WaitForStatus(ctx, "balanced primaries and copies", func(status *operations.Status) bool {
		copyCount := countCopies(status)
		for _, node := range status.Nodes {
			if node.RecoveringCount > 0 || !isNearMean(node.PrimaryCount, status.Shards.Total, len(status.Nodes)) || !isNearMean(node.CopyCount, copyCount, len(status.Nodes)) {
				return false
			}
		}
		return status.Health == "green"
	})
	return err
}
