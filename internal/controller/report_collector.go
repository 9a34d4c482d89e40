package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// collectionLease is how long after the last request of `syncset recover-cluster` nodes are still told to stop.
const collectionLease = 5 * time.Second

// reportCollector tracks the connected nodes that belong to a cluster. A controller with an empty data
// directory uses it to refuse `syncset init`, and to gather the reports for `syncset recover-cluster`.
type reportCollector struct {
	mutex sync.Mutex
	// reports has an entry for each connection, which is nil until its node has reported.
	reports      map[*nodeConnection]*protocol.RecoveryReport
	collectionID uint64
	leaseEndTime time.Time
	// states has the newest state that each node has reported. Equal states share their memory.
	states map[protocol.NodeID]*cluster.State
	// startedIDs includes collectionID. The other collections have lost their reports, and cannot continue.
	startedIDs []uint64
}

// trackConnection returns the function that ends the tracking.
func (r *reportCollector) trackConnection(n *nodeConnection) func() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if n.conn.GetPeerClusterID() != "" && !n.conn.HasGatewayCertificate() {
		r.reports[n] = nil
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.reports, n)
	}
}

// countNodesByCluster returns the number of connections for each cluster id.
func (r *reportCollector) countNodesByCluster() map[string]uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodeCounts := map[string]uint32{}
	for n := range r.reports {
		nodeCounts[n.conn.GetPeerClusterID()]++
	}
	return nodeCounts
}

// getAwaitedCollection returns the id of the collection that lacks the report of n, or zero.
func (r *reportCollector) getAwaitedCollection(n *nodeConnection) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if report, isTracked := r.reports[n]; !isTracked || report != nil || time.Now().After(r.leaseEndTime) {
		return 0
	}
	return r.collectionID
}

func (r *reportCollector) recordReport(n *nodeConnection, response *wire.ReportResponse) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isTracked := r.reports[n]; !isTracked || r.states == nil || response.CollectionId != r.collectionID || response.Report.GetNode() == nil {
		return nil
	}
	if id := response.Report.Node.Id; response.StateVersion > cmp.Or(r.states[id], &cluster.State{}).Version {
		state, err := wire.DecodeState(response.State)
		if err != nil {
			return fmt.Errorf("decode the state of node %s: %w", response.Report.Node.Name, err)
		}
		for _, other := range r.states {
			if other.ClusterID == state.ClusterID && other.Version == state.Version && other.CommandID == state.CommandID {
				state = other
			}
		}
		r.states[id] = state
	}
	r.reports[n] = response.Report
	return nil
}

// planRecovery starts or continues a collection, and returns the recovery from the reports so far.
func (r *reportCollector) planRecovery(collectionID uint64) (*wire.RecoveryPlan, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if collectionID != r.collectionID {
		if slices.Contains(r.startedIDs, collectionID) {
			return nil, errors.New("another `syncset recover-cluster` has started, and continues instead of this one")
		}
		// Nodes may have served again since they answered an earlier collection.
		r.collectionID, r.startedIDs, r.states = collectionID, append(r.startedIDs, collectionID), map[protocol.NodeID]*cluster.State{}
		for n := range r.reports {
			r.reports[n] = nil
		}
	}
	r.leaseEndTime = time.Now().Add(collectionLease)
	plan, reports := &wire.RecoveryPlan{}, map[protocol.NodeID]*protocol.RecoveryReport{}
	for n, report := range r.reports {
		if plan.ClusterId = cmp.Or(plan.ClusterId, n.conn.GetPeerClusterID()); plan.ClusterId != n.conn.GetPeerClusterID() {
			return nil, fmt.Errorf("nodes of two clusters are connecting, %s and %s; stop those of one", plan.ClusterId, n.conn.GetPeerClusterID())
		}
		if report == nil {
			plan.PendingNodeCount++
		} else if other := reports[report.Node.Id]; other == nil {
			reports[report.Node.Id] = report
		} else if other.Node.TransportAddress != report.Node.TransportAddress {
			return nil, fmt.Errorf("the nodes at %s and %s use copies of one data directory; stop one", other.Node.TransportAddress, report.Node.TransportAddress)
		} else {
			plan.PendingNodeCount++ // One of the two connections is from an earlier process, and will time out.
			delete(reports, report.Node.Id)
		}
	}
	states := maps.Clone(r.states)
	maps.DeleteFunc(states, func(_ protocol.NodeID, state *cluster.State) bool { return state.ClusterID != plan.ClusterId })
	if len(states) > 0 {
		recovery := cluster.RecoverFromSavedStates(states, reports, uint64(time.Now().Unix()))
		plan.State, plan.MissingNodes, plan.Risks = wire.EncodeState(recovery.State), recovery.MissingNodes, recovery.Risks
	}
	return plan, nil
}
