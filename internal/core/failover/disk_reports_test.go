package failover_test

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// With a long FailureTimeout, a node stays up although it needs more than 3 s to find a new leader.
func TestNewLeaderReturnsNoReleasedCopyBeforeItKnowsItsSize(t *testing.T) {
	const shardCount, copySize, capacity = 24, 1000, 23_900
	options := defaultOptions
	options.FailureTimeout = 3 * time.Second
	h := newHarness(t, options, 3, 3, shardCount)
	reportDisks := func(secondCount int, nodes ...*modelNode) {
		for range secondCount {
			for _, node := range nodes {
				report := &protocol.DiskReport{AvailableSize: 10 * capacity, CopySizes: map[protocol.CopyID]int64{}}
				for shard := range h.state.IterateShards {
					for _, member := range shard.InSync {
						if member.NodeId == node.id {
							report.CopySizes[member.Id] = copySize
						}
					}
				}
				if node.id == 1 {
					report.AvailableSize = capacity - copySize*int64(len(report.CopySizes))
					node.health = &protocol.NodeHealth{IsDiskFull: report.AvailableSize < 0}
				}
				h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{DiskReport: report})
			}
			h.runFor(time.Second)
		}
	}
	reportDisks(20, h.nodeList...)
	if copyCount := h.countCopies(1); copyCount != shardCount-3 {
		t.Fatalf("copyCount=%d on node 1, expected the release of 3 copies", copyCount)
	}
	lastCopyID := h.state.BuildSnapshot().LastCopyId
	h.electLeader()
	h.connectNodes(h.nodeList...)
	reportDisks(4, h.nodes[1])
	reportDisks(20, h.nodeList...)
	if addedCount := h.state.BuildSnapshot().LastCopyId - lastCopyID; addedCount > 0 {
		t.Errorf("addedCount=%d, expected no copy in the headroom of node 1", addedCount)
	}
}
