package simulation

import (
	"slices"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

const (
	indexName        = "scans"
	operatorInterval = 100 * time.Millisecond
)

// operator holds the administrative state that the simulated operator requests until it is committed.
type operator struct {
	// indexGeneration is the uuid of the index. Raising it deletes and creates the index.
	indexGeneration  int
	replicaCount     int
	retention        time.Duration
	finalizesUpgrade bool
	drainedNode      *node
	// acceptsDataLoss lets the operator revive a shard that the fault model has stranded.
	acceptsDataLoss bool
	// checkedStates has the state from which each acceptance of data loss was built.
	checkedStates   map[*protocol.AdminRequest]*cluster.State
	preparedRequest *protocol.AdminRequest
}

// findLeader returns the process of the leading controller with the highest term, or nil.
func (w *world) findLeader() (leader *controllerProcess) {
	for _, c := range w.controllers {
		if c.isLeading() && !c.process.isPaused && (leader == nil || c.disk.term > leader.disk.term) {
			leader = c.running
		}
	}
	return leader
}

func (w *world) runOperator() {
	if leader := w.findLeader(); leader != nil {
		if w.isFinalizationDue() {
			leader.submitChange(clustertest.BuildFinalization())
		}
		for _, request := range w.listOperatorRequests() {
			w.submitAdmin(request)
		}
	}
	w.scheduleEvent(operatorInterval, nil, w.runOperator)
}

func (w *world) isFinalizationDue() bool {
	return w.operator.finalizesUpgrade && !w.checker.state.HasVersion(cluster.LatestVersion)
}

// submitAdmin requires a leader.
func (w *world) submitAdmin(request *protocol.AdminRequest) {
	request.RequestId = w.allocateID()
	w.checker.requestTimes[request.RequestId] = w.now
	w.findLeader().submitChange(&protocol.Change{Operation: &protocol.Change_Admin{Admin: request}})
}

func buildDrainRequest(n *node, isDraining bool) *protocol.AdminRequest {
	drain := &protocol.NodeDrain{NodeId: n.disk.nodeID, IsDraining: isDraining}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_DrainNode{DrainNode: drain}}
}

// buildDataLossRequest ranks the copies as the operator's command does, by what their nodes report now.
func (w *world) buildDataLossRequest(id protocol.ShardID, n *node) *protocol.AdminRequest {
	shard := w.checker.state.GetShard(id).ResolveHandoff()
	candidates := w.checker.state.RankDataLossCandidates(shard, func(listed *protocol.Copy) (protocol.Position, bool) {
		status := w.findCopyStatus(listed)
		return status.Last, status.IsDamaged
	})
	request := w.checker.state.BuildDataLossRequest(id, candidates, n.disk.nodeID)
	if w.operator.checkedStates == nil {
		w.operator.checkedStates = map[*protocol.AdminRequest]*cluster.State{}
	}
	w.operator.checkedStates[request] = w.checker.state
	return request
}

func (w *world) buildIndex() *protocol.Index {
	copyCount := uint32(w.operator.replicaCount + 1)
	return &protocol.Index{Name: indexName, Uuid: strconv.Itoa(w.operator.indexGeneration), Settings: &protocol.IndexSettings{
		ShardCount: uint32(w.options.shardCount), ReplicaCount: copyCount - 1, MinInSyncCopies: min(uint32(w.options.minInSyncCopies), copyCount),
		RetentionNs: int64(w.operator.retention),
	}}
}

func (w *world) buildCreation() *protocol.AdminRequest {
	index := w.buildIndex()
	index.Restore = w.buildRestore()
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: index}}
}

func (w *world) listOperatorRequests() (requests []*protocol.AdminRequest) {
	state := w.checker.state
	switch index := state.Indices[indexName]; {
	case index == nil:
		requests = append(requests, w.buildCreation())
	case index.Uuid != strconv.Itoa(w.operator.indexGeneration):
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: index.Uuid}})
	case int(index.Settings.ReplicaCount) != w.operator.replicaCount || index.GetRetention() != w.operator.retention:
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: w.buildIndex()}})
	}
	for _, n := range w.nodes {
		if record, isDrained := state.Nodes[n.disk.nodeID], n == w.operator.drainedNode; record != nil && record.IsDraining != isDrained {
			requests = append(requests, buildDrainRequest(n, isDrained))
		}
	}
	if !w.operator.acceptsDataLoss {
		return requests
	}
	for shard := range state.IterateShards {
		if w.isStranded(shard) {
			requests = append(requests, w.buildDataLossRequest(shard.Id, drawElement(w.scheduler, w.nodes...)))
		}
	}
	return requests
}

// isStranded reports whether lost disks and damaged copies leave no member that the protocol may
// promote: no verified one, and fewer than two others, or no complete copy that can continue from a log copy. A restoring shard must not need the operator.
func (w *world) isStranded(shard *protocol.Shard) bool {
	if shard.IsRestoring {
		return false
	}
	if w.checker.hasUnsavedAcceptance(shard) && w.checker.state.IsCopyMarked(shard.InSync[0]) {
		return true
	}
	var (
		intactMembers      []*protocol.Copy
		highest            protocol.Position
		highestCopy        *storedCopy
		hasVerifiedLogCopy bool
	)
	for _, member := range shard.InSync {
		stored := w.nodesByID[member.NodeId].disk
		copied := stored.findCopy(member.Id)
		if copied != nil && copied.isRepairable && (member.IsDamaged || copied.isCorrupt) {
			return false // It will be restored.
		}
		if stored.nodeID != member.NodeId || member.IsDamaged || member.IsPendingLogCopy() || (copied != nil && copied.isCorrupt) {
			continue
		}
		if w.checker.state.IsCopyVerified(member) {
			if !member.IsLogCopy {
				return false
			}
			hasVerifiedLogCopy = true
		}
		intactMembers = append(intactMembers, member)
		if copied != nil && copied.getLastDurable().Compare(highest) > 0 {
			highest, highestCopy = copied.getLastDurable(), copied
		}
	}
	if highestCopy != nil && highestCopy.isLogCopy && !w.canContinueLog(shard, highestCopy) {
		return true
	}
	witnesses := slices.DeleteFunc(intactMembers, func(member *protocol.Copy) bool { return !cluster.IsWitnessFor(member, highest) })
	return !hasVerifiedLogCopy && len(witnesses) < min(2, len(shard.InSync))
}
