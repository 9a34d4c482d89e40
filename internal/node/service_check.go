package node

import (
	"context"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const serviceCheckPollInterval = 5 * time.Millisecond

// CheckPrimaries implements service.Backend. A release that does not know the query answers without reports.
func (q *queryService) CheckPrimaries(ctx context.Context, node protocol.NodeID, shardIDs []protocol.ShardID) ([]cluster.PrimaryReport, error) {
	answer, err := q.queryNode(ctx, node, nodeQuery{CheckedShardIDs: &shardIDs})
	return answer.PrimaryReports, err
}

// runServiceCheck omits the primaries whose members have not replied within service.PrimaryCheckTimeout.
func (s *storage) runServiceCheck(ctx context.Context, shardIDs []protocol.ShardID) (reports []cluster.PrimaryReport) {
	ctx, cancel := context.WithTimeout(ctx, service.PrimaryCheckTimeout)
	defer cancel()
	type progress struct {
		reports    []cluster.PrimaryReport
		isComplete bool
	}
	check := queryPlane(s.inbox, func(plane *dataplane.Plane) *replication.ServiceCheck {
		return plane.Copies.StartServiceCheck(shardIDs)
	})
	for check != nil {
		current := queryPlane(s.inbox, func(*dataplane.Plane) progress {
			isComplete := check.CollectReplies()
			return progress{slices.Clone(check.Reports), isComplete}
		})
		if reports = current.reports; current.isComplete || !timeutil.SleepFor(ctx, serviceCheckPollInterval) {
			break
		}
	}
	return reports
}
