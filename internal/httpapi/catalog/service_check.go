package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// primaryQueryTimeout leaves the primary's node time to report that some of its checks have timed out.
const primaryQueryTimeout = service.PrimaryCheckTimeout + 150*time.Millisecond

const maxRelayCount = 3

// primaryReportCache limits a node to one round of checks per NodeQueryTimeout, unless the shards in doubt change.
type primaryReportCache struct {
	mutex                 sync.Mutex
	startTime, expiryTime time.Time
	shardIDs              map[protocol.NodeID][]protocol.ShardID
	reports               map[protocol.ShardID]cluster.PrimaryReport
}

// CollectPrimaryReports returns the value for view.PrimaryReports. It asks nobody while all shards serve according to view.
func (c *IndexResolver) CollectPrimaryReports(view *cluster.Observation) map[protocol.ShardID]cluster.PrimaryReport {
	shardIDs := view.ListShardsInDoubt()
	if len(shardIDs) == 0 {
		return nil
	}
	cache, callTime := &c.primaryReportCache, time.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	isOutdated := time.Now().After(cache.expiryTime) || !maps.EqualFunc(shardIDs, cache.shardIDs, slices.Equal)
	// Callers whose views differ share a round that started during their wait, so that none waits for more than two.
	if isOutdated && !cache.startTime.After(callTime) {
		cache.startTime, cache.reports = time.Now(), map[protocol.ShardID]cluster.PrimaryReport{}
		for _, reports := range QueryNodes(slices.Collect(maps.Keys(shardIDs)), func(ctx context.Context, node protocol.NodeID) ([]cluster.PrimaryReport, error) {
			ctx, cancel := context.WithTimeout(ctx, primaryQueryTimeout)
			defer cancel()
			return c.CheckPrimaries(ctx, node, c.chooseRelays(view, node), shardIDs[node])
		}) {
			for _, report := range reports {
				cache.reports[report.ShardID] = report
			}
		}
		cache.shardIDs, cache.expiryTime = shardIDs, time.Now().Add(NodeQueryTimeout)
	}
	return cache.reports
}

// chooseRelays returns other live nodes in different racks. Requests take a relay around a broken link to
// primaryNode, so a query that used only that link would miss that its shards serve.
func (c *IndexResolver) chooseRelays(view *cluster.Observation, primaryNode protocol.NodeID) (relays []protocol.NodeID) {
	if primaryNode == c.GetNodeID() {
		return nil
	}
	hasRelay := map[string]bool{} // by rack
	for _, id := range view.ListLiveNodeIDs() {
		if rack := view.Nodes[id].Rack; id != primaryNode && id != c.GetNodeID() && !hasRelay[rack] && len(relays) < maxRelayCount {
			relays, hasRelay[rack] = append(relays, id), true
		}
	}
	return relays
}
