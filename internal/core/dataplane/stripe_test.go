package dataplane

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/timeline"
)

// stripedNode is a Plane whose tasks each get a goroutine, so that the race detector checks what they share.
// Its log syncs take one iteration, and its engine stays empty.
type stripedNode struct {
	testNode
	replication.Storage
	nodes map[protocol.NodeID]*stripedNode

	sendMutex          sync.Mutex
	frameCounts        map[protocol.NodeID]int
	syncCount          int
	syncedBatch        uint64
	maxTaskCount       int
	completedCount     int
	controllerMessages []*protocol.NodeMessage

	// storedSource is the result of every lookup. Large merges and scans are counted, and never finish.
	storedSource          []byte
	mergeCount, scanCount int
}

const stripedShardCount = 60

// startStripedNodes returns three nodes with different stripe counts. Each has a copy of every shard.
func startStripedNodes(t *testing.T) map[protocol.NodeID]*stripedNode {
	delta := &protocol.StateDelta{Version: 1, LastShardId: stripedShardCount}
	for id := uint64(1); id <= 3; id++ {
		delta.Nodes = append(delta.Nodes, &protocol.Node{Id: id, Incarnation: id, IsAlive: true})
	}
	for id := uint64(1); id <= stripedShardCount; id++ {
		primaryNode := 1 + id%3
		shard := &protocol.Shard{Id: id, ConfigVersion: 1, PrimaryTerm: 1, PrimaryCopyId: 10*id + primaryNode, PrimaryIncarnation: primaryNode, MinInSyncCopies: 2}
		for node := uint64(1); node <= 3; node++ {
			shard.InSync = append(shard.InSync, &protocol.Copy{Id: 10*id + node, NodeId: node, VerifiedIncarnation: node})
		}
		delta.Shards = append(delta.Shards, shard)
	}
	nodes := map[protocol.NodeID]*stripedNode{}
	for id, stripeCount := range map[protocol.NodeID]int{1: 16, 2: 5, 3: 1} {
		n, options := &stripedNode{nodes: nodes}, NewDefaultOptions()
		options.StripeCount, options.FlowControl.MaxBatchInterval = stripeCount, 0
		n.Plane, nodes[id] = NewPlane(id, options, n, n, n, nil), n
		n.Step(time.Hour, &Inputs{})
		n.ApplyState(cluster.BuildState(delta), id, nil, true)
	}
	runRounds(t, nodes)
	return nodes
}

func (n *stripedNode) RunTasks(taskCount int, runTask func(int)) {
	n.maxTaskCount = max(n.maxTaskCount, taskCount)
	var tasks sync.WaitGroup
	for index := range taskCount {
		tasks.Go(func() { runTask(index) })
	}
	tasks.Wait()
}

func (n *stripedNode) Send(to protocol.NodeID, encoded []byte) {
	if frame := ParseFrame(n.nodeID, encoded); frame.Kind <= FrameRequests {
		frame, _ = ReceiveFrame(nil, n.nodeID, nil, bytes.Clone(encoded), &protocol.Frame{})
		n.sendMutex.Lock()
		defer n.sendMutex.Unlock()
		n.frameCounts[to]++
		n.nodes[to].received = append(n.nodes[to].received, frame)
	}
}

func (n *stripedNode) RunCachedJob(job replication.Job) bool {
	switch job := job.(type) {
	case *replication.LookupJob:
		if !job.NeedsMerge {
			job.Documents = slices.Repeat([]protocol.Document{{Position: protocol.Position{SeqNo: 1}, IsLive: n.storedSource != nil, Source: n.storedSource}}, len(job.Writes))
		}
		return !job.NeedsMerge
	case *replication.ReadJob:
		job.Result = protocol.ReadResult{Outcome: protocol.OutcomeOK, Documents: []protocol.Document{{Key: protocol.NewKey("", "id")}}}
		return !job.IsScan
	}
	return false
}

func (n *stripedNode) StartLookup(*replication.LookupJob) { n.mergeCount++ }
func (n *stripedNode) StartRead(*replication.ReadJob)     { n.scanCount++ }

func (n *stripedNode) SendToController(message *protocol.NodeMessage) {
	n.controllerMessages = append(n.controllerMessages, message)
}

func (n *stripedNode) SyncLog(batch uint64)                                                { n.syncCount, n.syncedBatch = n.syncCount+1, batch }
func (n *stripedNode) CompleteRequest(*Request)                                            { n.completedCount++ }
func (*stripedNode) AppendLog(protocol.ShardID, protocol.CopyID, []protocol.Entry, uint64) {}
func (*stripedNode) CreateCopy(protocol.ShardID, protocol.CopyID)                          {}
func (*stripedNode) Apply(protocol.CopyID, []protocol.Entry)                               {}
func (*stripedNode) GenerateTermID() protocol.TermID                                       { return protocol.TermID{1} }
func (*stripedNode) GetTimeline(protocol.CopyID) timeline.Timeline                         { return timeline.Timeline{} }
func (*stripedNode) GetSummary(protocol.CopyID) partition.Summary                          { return partition.Summary{} }

// runStripedIteration also checks that the stripes multiply neither frames nor syncs.
func (n *stripedNode) runStripedIteration(t *testing.T, duration time.Duration, requests ...*Request) {
	t.Helper()
	inputs := Inputs{Frames: n.received, Requests: requests, SyncedBatch: n.syncedBatch}
	n.received, n.syncedBatch, n.syncCount, n.frameCounts = nil, 0, 0, map[protocol.NodeID]int{}
	n.Step(n.driverTime+duration, &inputs)
	n.Tick()
	n.Flush()
	for peer, frameCount := range n.frameCounts {
		if frameCount > 1 {
			t.Errorf("node %d sent node %d frameCount=%d in one iteration, expected 1", n.nodeID, peer, frameCount)
		}
	}
	if n.syncCount > 1 {
		t.Errorf("node %d has syncCount=%d in one iteration, expected at most 1", n.nodeID, n.syncCount)
	}
}

func runRounds(t *testing.T, nodes map[protocol.NodeID]*stripedNode) {
	t.Helper()
	for i := range uint64(30) {
		nodes[1+i%3].runStripedIteration(t, time.Millisecond)
	}
}

func TestStripesShareFramesAndSyncs(t *testing.T) {
	nodes, key := startStripedNodes(t), protocol.NewKey("", "id")
	for _, n := range nodes {
		var requests []*Request
		for shard := uint64(1); shard <= stripedShardCount; shard++ {
			requests = append(requests,
				&Request{Timeout: time.Minute, Parts: []protocol.Request{{Shard: shard, Writes: []protocol.Write{{Action: protocol.ActionIndex, Key: key, Source: []byte("{}")}}}}},
				&Request{Timeout: time.Minute, Parts: []protocol.Request{{Shard: shard, Read: &protocol.Read{Kind: protocol.ReadKeys, Keys: []protocol.Key{key}}}}})
		}
		n.runStripedIteration(t, time.Millisecond, requests...)
		runRounds(t, nodes)
		if n.completedCount != len(requests) {
			t.Fatalf("node %d has completedCount=%d, expected %d", n.nodeID, n.completedCount, len(requests))
		}
		for i := 0; i < len(requests); i += 2 {
			if write, read := requests[i].Parts[0].WriteResults[0], requests[i+1].Parts[0].ReadResult; write.CopyCount != 3 || len(read.Documents) != 1 {
				t.Fatalf("results are %+v and %+v, expected a write to 3 copies and one document", write, read)
			}
		}
	}
	if count := nodes[1].maxTaskCount; count != nodes[1].options.StripeCount {
		t.Errorf("maxTaskCount=%d, expected one task for each of the %d stripes", count, nodes[1].options.StripeCount)
	}
}

func TestStripesShareOneControllerMessage(t *testing.T) {
	n := startStripedNodes(t)[1]
	seals := &protocol.ControllerMessage{}
	for shard := uint64(1); shard <= stripedShardCount; shard++ {
		seals.Seals = append(seals.Seals, &protocol.Seal{CopyId: 10*shard + 1, ConfigVersion: 1})
	}
	n.controllerMessages = nil
	n.HandleControllerMessage(seals)
	n.runStripedIteration(t, time.Millisecond)
	if len(n.controllerMessages) != 1 || len(n.controllerMessages[0].SealReplies) != stripedShardCount {
		t.Errorf("messages are %v, expected one with %d seal replies", n.controllerMessages, stripedShardCount)
	}
}

// fillBuffer makes s encode about size bytes.
func fillBuffer(s *stripe, size int) {
	const sourceSize = 4 << 10
	for range size / sourceSize {
		s.SendAttemptReply(2, &protocol.AttemptReply{Number: 1, WriteResults: []protocol.WriteResult{{Source: make([]byte, sourceSize)}}})
	}
}

// A stripe that sends anything keeps its buffer, so one burst must not leave a large one in each.
func TestStripeBuffersAreBoundedTogether(t *testing.T) {
	n := startStripedNodes(t)[1]
	for _, s := range n.stripes {
		fillBuffer(s, 900<<10)
		n.drainStripe(s)
	}
	if totalCapacity := n.sumStripeCapacities(); totalCapacity > maxTotalStripeCapacity+len(n.stripes)*maxIdleFrameCapacity {
		t.Errorf("%d stripes keep totalCapacity=%d, expected at most about %d", len(n.stripes), totalCapacity, maxTotalStripeCapacity)
	}
}

func TestOnlyBusyStripeKeepsItsBuffer(t *testing.T) {
	n := startStripedNodes(t)[1]
	s, size := n.stripes[0], 2*maxTotalStripeCapacity/len(n.stripes)
	fillBuffer(s, size)
	if n.drainStripe(s); cap(s.messages.frame) < size {
		t.Errorf("the stripe keeps a capacity of %d, expected at least size=%d", cap(s.messages.frame), size)
	}
}

// Large updates and scans use limits of the whole node, which the race detector shows to be exclusive.
func TestStripesShareTheLimitsOfLargeRequests(t *testing.T) {
	nodes, key := startStripedNodes(t), protocol.NewKey("", "id")
	n := nodes[1]
	n.storedSource = []byte(`{"field":"` + strings.Repeat("x", n.options.Replication.MaxMergeSize) + `"}`)
	var requests []*Request
	for shard := uint64(3); shard <= stripedShardCount; shard += 3 {
		for _, part := range []protocol.Request{
			{Writes: []protocol.Write{{Action: protocol.ActionUpdate, Key: key, Source: []byte(`{"added":1}`)}}},
			{Read: &protocol.Read{Kind: protocol.ReadExport, Cursor: &protocol.Cursor{}}},
		} {
			part.Shard = shard
			requests = append(requests, &Request{Timeout: time.Minute, Parts: []protocol.Request{part}})
		}
	}
	n.runStripedIteration(t, time.Millisecond, requests...)
	for range 10 {
		runRounds(t, nodes)
	}
	maxMergeCount := n.options.Replication.MaxPendingSize/len(n.storedSource) + 1
	if n.mergeCount == 0 || n.mergeCount > maxMergeCount || n.scanCount == 0 || n.scanCount >= len(requests)/2 {
		t.Errorf("mergeCount=%d and scanCount=%d, expected 1 to %d merges, and some of the %d scans to wait", n.mergeCount, n.scanCount, maxMergeCount, len(requests)/2)
	}
}
