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

const (
	serviceCheckPollInterval = 5 * time.Millisecond
	relayedCheckTimeout      = 2 * service.PrimaryCheckTimeout
)

// CheckPrimaries implements service.Backend. A release that does not know the query answers without reports.
func (q *queryService) CheckPrimaries(ctx context.Context, node protocol.NodeID, relays []protocol.NodeID, shardIDs []protocol.ShardID) ([]cluster.PrimaryReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queries := map[protocol.NodeID]nodeQuery{node: {CheckedShardIDs: &shardIDs}}
	for _, relay := range relays {
		queries[relay] = nodeQuery{CheckedShardIDs: &shardIDs, CheckedNodeID: node}
	}
	results := make(chan []cluster.PrimaryReport, len(queries))
	for receiver, query := range queries {
		go func() {
			answer, _ := q.queryNode(ctx, receiver, query) // A failed query has no reports.
			results <- answer.PrimaryReports
		}()
	}
	for range queries {
		if reports := <-results; len(reports) > 0 {
			return reports, nil
		}
	}
	return nil, ctx.Err()
}

// relayServiceCheck answers a query with CheckedNodeID.
func (q *queryService) relayServiceCheck(ctx context.Context, query nodeQuery) nodeAnswer {
	ctx, cancel := context.WithTimeout(ctx, relayedCheckTimeout)
	defer cancel()
	answer, _ := q.queryNode(ctx, query.CheckedNodeID, nodeQuery{CheckedShardIDs: query.CheckedShardIDs}) // A failed query has no reports.
	return nodeAnswer{PrimaryReports: answer.PrimaryReports}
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
	if s.isDiskHung() { // A primary does not count its own copy as failed.
		for i := range reports {
			reports[i].AcceptsWrites = false
		}
	}
	return reports
}
