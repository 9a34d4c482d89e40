package failover_test

import (
	"maps"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/detector"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

const (
	stepDuration = 5 * time.Millisecond
	// catchUpDuration is how long a model copy takes from its appearance to its addition.
	catchUpDuration = 100 * time.Millisecond
)

// modelNode stands for a node: it sends heartbeats and answers seals. As a primary it asks for the
// addition of every copy that can catch up, and as a successor it reports its term.
type modelNode struct {
	id             protocol.NodeID
	isRunning      bool
	isSilent       bool
	ignoresSeals   bool
	ignoresStates  bool
	stateVersion   uint64
	blocksCatchUp  bool
	health         *protocol.NodeHealth
	lastSeqNo      uint64
	barrierAnswers []*protocol.ControllerMessage
}

func (n *modelNode) isWorking() bool { return n.isRunning && !n.isSilent }

// harness runs a Leader against model nodes. Messages and commits take one step each.
type harness struct {
	t         failureReporter
	options   failover.Options
	rackCount int
	now       time.Duration
	state     *cluster.State
	leader    *failover.Leader
	events    failover.EventLog
	nodes     map[protocol.NodeID]*modelNode
	nodeList  []*modelNode

	deliveries       []func()
	callbacks        map[uint64]func(*protocol.ChangeResult)
	lastRequestID    uint64
	catchUpStart     map[protocol.CopyID]time.Duration
	unfinishedShards map[protocol.ShardID]bool
	hasQuorum        bool
	failsProposals   bool
	blocksCatchUp    bool
	isolatedRack     string
	sealDelay        time.Duration
	entryCount       int
	sealCount        int
	probeCount       int
}

// newHarness returns a settled cluster with the three-copy index "scans".
func newHarness(t failureReporter, options failover.Options, nodeCount, rackCount int, shardCount uint32) *harness {
	t.Helper()
	h := &harness{
		t: t, options: options, rackCount: rackCount, state: clustertest.BuildCluster(nodeCount, rackCount), hasQuorum: true,
		nodes: map[protocol.NodeID]*modelNode{}, callbacks: map[uint64]func(*protocol.ChangeResult){},
		catchUpStart: map[protocol.CopyID]time.Duration{}, unfinishedShards: map[protocol.ShardID]bool{},
	}
	for id := range uint64(nodeCount) {
		h.addModelNode(id + 1).isRunning = true
	}
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.submitChange(clustertest.BuildIndexCreation("scans", shardCount, 2))
	h.runFor(2 * time.Second)
	h.entryCount = 0
	return h
}

func (h *harness) addModelNode(id protocol.NodeID) *modelNode {
	h.nodes[id] = &modelNode{id: id}
	h.nodeList = append(h.nodeList, h.nodes[id])
	return h.nodes[id]
}

func (h *harness) electLeader() {
	h.deliveries = nil
	clear(h.callbacks)
	h.leader = failover.NewLeader(h.now, h.options, h.state, h)
}

func (h *harness) connectNodes(nodes ...*modelNode) {
	for _, node := range nodes {
		if node.isWorking() {
			h.leader.HandleSessionOpened(h.now, node.id, h.state.Nodes[node.id].GetIncarnation())
		}
	}
}

func (h *harness) submitChange(change *protocol.Change) uint64 {
	h.lastRequestID++
	h.leader.SubmitRequest(h.now, h.lastRequestID, change)
	return h.lastRequestID
}

// startNode registers a new process with the data directory of node id, under the name of nameNumber.
func (h *harness) startNode(id protocol.NodeID, nameNumber uint64) {
	node := h.nodes[id]
	if node == nil {
		node = h.addModelNode(id)
	}
	requestID := h.submitChange(clustertest.BuildRegistration(id, nameNumber, h.rackCount, h.lastRequestID+2))
	h.callbacks[requestID] = func(result *protocol.ChangeResult) {
		*node = modelNode{id: id, isRunning: result != nil && result.Error == 0}
		h.deliveries = append(h.deliveries, func() { h.connectNodes(node) })
	}
}

func (h *harness) crashNode(node *modelNode) {
	node.isRunning = false
	h.leader.HandleSessionClosed(h.now, node.id)
}

func (h *harness) listRack(rack string) []*modelNode {
	return slices.DeleteFunc(slices.Clone(h.nodeList), func(node *modelNode) bool { return h.state.Nodes[node.id].Rack != rack })
}

// isPartitioned reports whether exactly one of the nodes is in isolatedRack.
func (h *harness) isPartitioned(a, b protocol.NodeID) bool {
	return h.isolatedRack != "" && (h.state.Nodes[a].GetRack() == h.isolatedRack) != (h.state.Nodes[b].GetRack() == h.isolatedRack)
}

func (h *harness) Propose(proposalID uint64, command *protocol.Command) {
	h.deliveries = append(h.deliveries, func() {
		if h.failsProposals || !h.hasQuorum {
			h.leader.HandleProposalResult(h.now, proposalID, nil)
			return
		}
		h.entryCount++
		next, delta, results := cluster.Apply(h.state, command)
		if delta != nil {
			if err := clustertest.CheckTransition(h.state, next, delta); err != nil {
				h.t.Fatalf("%v", err)
			}
			h.events.RecordDelta(h.now.Milliseconds(), h.state, delta)
			h.state = next
			h.leader.HandleState(h.now, next, delta)
			h.trackShards(delta)
		}
		h.state = next // It may have new stamps.
		h.leader.HandleProposalResult(h.now, proposalID, results)
	})
}

func (h *harness) trackShards(delta *protocol.StateDelta) {
	shards := delta.Shards
	if len(delta.Nodes) > 0 {
		shards = slices.Collect(h.state.IterateShards)
	}
	for _, shard := range shards {
		h.unfinishedShards[shard.Id] = true
	}
}

func (h *harness) ConfirmQuorum(round uint64) {
	if h.hasQuorum {
		h.deliveries = append(h.deliveries, func() { h.leader.HandleQuorumConfirmed(h.now, round) })
	}
}

func (h *harness) SendToNode(id protocol.NodeID, message *protocol.ControllerMessage) {
	node, answer := h.nodes[id], &protocol.NodeMessage{AppliedStateVersion: message.AwaitedStateVersion}
	if message.BarrierId != 0 {
		node.barrierAnswers = append(node.barrierAnswers, message)
	}
	if message.IsProbe {
		if h.probeCount++; node.isWorking() {
			h.deliveries = append(h.deliveries, func() { h.leader.HandleHeartbeat(h.now, id, node.health) })
		}
		return
	}
	h.sealCount += len(message.Seals)
	if !node.isWorking() || node.ignoresSeals || node.health.GetIsDiskStalled() {
		return
	}
	for _, seal := range message.Seals {
		shard := h.state.GetShard(seal.ShardId)
		answer.SealReplies = append(answer.SealReplies, clustertest.BuildSealReply(h.state, shard, shard.FindMember(seal.CopyId), node.lastSeqNo))
	}
	h.scheduleDelivery(h.now+h.sealDelay, func() { h.leader.HandleNodeMessage(h.now, id, answer) })
}

// scheduleDelivery calls deliver in the first later step that is not before earliestTime.
func (h *harness) scheduleDelivery(earliestTime time.Duration, deliver func()) {
	h.deliveries = append(h.deliveries, func() {
		if h.now < earliestTime {
			h.scheduleDelivery(earliestTime, deliver)
		} else {
			deliver()
		}
	})
}

func (h *harness) CompleteRequest(requestID uint64, result *protocol.ChangeResult, _ uint64) {
	if callback := h.callbacks[requestID]; callback != nil {
		callback(result)
	}
}

func (h *harness) runStep() {
	h.now += stepDuration
	deliveries := h.deliveries
	h.deliveries = nil
	for _, deliver := range deliveries {
		deliver()
	}
	const stepsPerHeartbeat = uint64(detector.HeartbeatInterval / stepDuration)
	for _, node := range h.nodeList {
		if node.isWorking() && (uint64(h.now/stepDuration)+node.id*7/3)%stepsPerHeartbeat == 0 {
			if !node.ignoresStates {
				node.stateVersion = h.state.Version
			}
			h.leader.HandleHeartbeat(h.now, node.id, node.health)
			h.leader.HandleStateVersion(node.id, node.stateVersion)
		}
	}
	if h.now%(catchUpDuration/2) == 0 {
		h.requestAdditions()
	}
	h.leader.Tick(h.now)
}

func (h *harness) requestAdditions() {
	for _, id := range slices.Sorted(maps.Keys(h.unfinishedShards)) {
		shard := h.state.GetShard(id).ResolveHandoff()
		hasLiveCandidate := shard.GetSuccessorCopyId() != 0
		change := clustertest.BuildShardChange(h.state, shard, func(listed *protocol.Copy) bool {
			hasLiveCandidate = true
			if h.catchUpStart[listed.Id] == 0 {
				h.catchUpStart[listed.Id] = h.now
			}
			node := h.nodes[listed.NodeId]
			if h.isPartitioned(shard.GetPrimary().GetNodeId(), node.id) || h.state.IsCopyExcluded(shard, node.id) {
				return false
			}
			return !h.blocksCatchUp && !node.blocksCatchUp && node.isWorking() && !node.health.GetIsDiskStalled() && h.now-h.catchUpStart[listed.Id] >= catchUpDuration
		})
		if !hasLiveCandidate {
			delete(h.unfinishedShards, id)
		} else if primary := h.state.FindPrimaryNode(shard); primary != nil && h.nodes[primary.Id].isWorking() &&
			(len(change.Additions) > 0 || shard.SuccessorCopyId != 0) {
			h.leader.HandleNodeMessage(h.now, primary.Id, &protocol.NodeMessage{Changes: []*protocol.ShardChange{change}})
		}
	}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runStep()
	}
}

// runUntil returns the virtual time until condition holds, and fails the test after timeout.
func (h *harness) runUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	h.t.Helper()
	start := h.now
	for !condition() {
		if h.now-start >= timeout {
			waits := h.leader.ListWaits(h.now)
			h.t.Fatalf("timeout after %s waiting until %s; waits: %v", timeout, description, waits[:min(3, len(waits))])
		}
		h.runStep()
	}
	return h.now - start
}

// runUntilQuiet runs until no entry has been committed for quietDuration.
func (h *harness) runUntilQuiet(quietDuration time.Duration) {
	h.t.Helper()
	entryCount, lastEntryTime := h.entryCount, h.now
	h.runUntil(5*time.Minute, "the leader is idle", func() bool {
		if entryCount != h.entryCount {
			entryCount, lastEntryTime = h.entryCount, h.now
		}
		return h.now-lastEntryTime >= quietDuration
	})
}

func (h *harness) checkAllShards(condition func(*protocol.Shard) bool) bool {
	for shard := range h.state.IterateShards {
		if !condition(shard) {
			return false
		}
	}
	return true
}

// isWritable reports whether every shard has a primary and only working members.
func (h *harness) isWritable() bool {
	return h.checkAllShards(func(shard *protocol.Shard) bool {
		return h.state.IsPrimaryAvailable(shard) && !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
			node := h.nodes[member.NodeId]
			return member.IsFailed || !node.isWorking() || node.health.GetIsDiskStalled()
		})
	})
}

// isGreen reports whether every shard is writable and has exactly its target number of copies.
func (h *harness) isGreen() bool {
	return h.isWritable() && h.checkAllShards(func(shard *protocol.Shard) bool {
		return h.state.GetShardHealth(shard) == cluster.HealthGreen && len(shard.InSync)+len(shard.Recovering) == int(shard.TargetCopyCount)
	})
}

func (h *harness) countCopies(node protocol.NodeID) int {
	copyCounts, _ := clustertest.CountLoads(h.state)
	return copyCounts[node]
}

func (h *harness) countPrimaries(node protocol.NodeID) int {
	_, primaryCounts := clustertest.CountLoads(h.state)
	return primaryCounts[node]
}

// listMemberNodes returns the nodes of shard 1's members, the primary's first at creation.
func (h *harness) listMemberNodes() (nodes []*modelNode) {
	for _, member := range h.state.GetShard(1).InSync {
		nodes = append(nodes, h.nodes[member.NodeId])
	}
	return nodes
}

func (h *harness) getPrimaryNode() *modelNode {
	return h.nodes[h.state.GetShard(1).GetPrimary().NodeId]
}

func (h *harness) expectWait(parts ...string) {
	h.t.Helper()
	waits := h.leader.ListWaits(h.now)
	for _, part := range parts {
		if len(waits) == 0 || !strings.Contains(waits[0].Reason, part) {
			h.t.Fatalf("waits=%v, expected the first to contain %q", waits, part)
		}
	}
}

func (h *harness) expectEntryCount(maxEntryCount int) {
	h.t.Helper()
	if h.entryCount > maxEntryCount {
		h.t.Fatalf("entryCount=%d, expected at most %d; events: %v", h.entryCount, maxEntryCount, h.events.ListEvents())
	}
}
