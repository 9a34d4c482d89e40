package catalog

import (
	"context"
	"maps"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// NodeQueryTimeout bounds the wait for a node that is unreachable but not yet marked as down.
const NodeQueryTimeout = time.Second

// QueryNodes calls query for all nodes concurrently, and omits those that fail or exceed NodeQueryTimeout.
func QueryNodes[Answer any](nodes []protocol.NodeID, query func(context.Context, protocol.NodeID) (Answer, error)) map[protocol.NodeID]Answer {
	ctx, cancel := context.WithTimeout(context.Background(), NodeQueryTimeout)
	defer cancel()
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
		answers = map[protocol.NodeID]Answer{}
	)
	for _, node := range nodes {
		queries.Go(func() {
			if answer, err := query(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node] = answer
			}
		})
	}
	queries.Wait()
	return answers
}

// silenceCache limits a node to one round of probes per NodeQueryTimeout, whatever the rate of health requests.
type silenceCache struct {
	mutex       sync.Mutex
	expiryTime  time.Time
	silentNodes map[protocol.NodeID]bool
	probes      map[protocol.NodeID]service.NodeProbe
}

// findSilentNodes also returns the answers to its probes.
func (c *IndexResolver) findSilentNodes() (map[protocol.NodeID]bool, map[protocol.NodeID]service.NodeProbe) {
	cache := &c.silenceCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiryTime) {
		nodes := c.GetState().ListLiveNodeIDs()
		cache.probes = QueryNodes(nodes, c.ProbeNode)
		cache.silentNodes, cache.expiryTime = map[protocol.NodeID]bool{}, time.Now().Add(NodeQueryTimeout)
		for _, node := range nodes {
			// A node that has restarted without a leader answers with version 0, and serves nothing.
			cache.silentNodes[node] = cache.probes[node].StateVersion == 0
		}
	}
	return cache.silentNodes, cache.probes
}

// mergeDiskStates returns a copy of unhealthyNodes in which each probe that has IsDiskFull overrides that field.
func mergeDiskStates(unhealthyNodes map[protocol.NodeID]*protocol.NodeHealth, probes map[protocol.NodeID]service.NodeProbe) map[protocol.NodeID]*protocol.NodeHealth {
	merged := map[protocol.NodeID]*protocol.NodeHealth{}
	maps.Copy(merged, unhealthyNodes)
	for id, probe := range probes {
		if probe.IsDiskFull != nil && *probe.IsDiskFull != merged[id].GetIsDiskFull() {
			merged[id] = &protocol.NodeHealth{IsDiskFull: *probe.IsDiskFull, IsDiskStalled: merged[id].GetIsDiskStalled()}
		}
	}
	return merged
}

// ObserveCluster returns the view for health reports. The leader supplies the current state and the full
// disks. Without a leader nothing reports a failed node or disk, so this node probes the nodes itself. With
// isLocal it asks nobody.
func (c *IndexResolver) ObserveCluster(isLocal bool) *cluster.Observation {
	observation := &cluster.Observation{HasLeader: c.GetLeaderName() != ""}
	if observation.HasLeader && !isLocal {
		c.TryRefreshState() // After a failure, the previous answer applies.
		// A node whose own event loop is blocked cannot apply the leader's changes.
		observation.HasLeader = len(QueryNodes([]protocol.NodeID{c.GetNodeID()}, c.GetAppliedStateVersion)) > 0
	}
	observation.State = c.GetState()
	if isLocal {
		return observation
	}
	observation.UnhealthyNodes = c.refreshedStatus.Load().GetUnhealthyNodes()
	var probes map[protocol.NodeID]service.NodeProbe
	if observation.HasLeader {
		probes = QueryNodes(listStalledNodes(observation), c.ProbeNode)
	} else {
		var silentNodes map[protocol.NodeID]bool
		silentNodes, probes = c.findSilentNodes()
		observation.UnhealthyNodes = mergeDiskStates(observation.UnhealthyNodes, probes)
		observation.MarkNodesDown(func(id protocol.NodeID) bool { return silentNodes[id] })
	}
	observation.HungNodes = map[protocol.NodeID]bool{}
	for id, probe := range probes {
		observation.HungNodes[id] = probe.IsDiskHung
	}
	observation.PrimaryReports = c.CollectPrimaryReports(observation)
	return observation
}

// listStalledNodes returns the live nodes whose disks the leader knows to be slow or hung.
func listStalledNodes(observation *cluster.Observation) (nodes []protocol.NodeID) {
	for id, health := range observation.UnhealthyNodes {
		if health.GetIsDiskStalled() && observation.IsNodeAlive(id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
