package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// newIndexedHarness has an index with a secondary index, and three racks. Every node has reported that it has all postings.
func newIndexedHarness(t *testing.T, nodeCount int, shardCount uint32) *harness {
	t.Helper()
	h := newHarness(t, defaultOptions, nodeCount, 3, shardCount)
	update := clustertest.BuildIndexUpdate("scans", shardCount, 2)
	update.GetAdmin().GetUpdateIndex().Settings.OtherSettings = map[string]string{protocol.IndexedFieldsSetting: "time"}
	h.submitChange(update)
	h.reportPostings(true, h.nodeList...)
	h.runUntilQuiet(time.Second)
	return h
}

// reportPostings sends a disk report of each node, which says that all or none of its current copies have their postings.
func (h *harness) reportPostings(hasPostings bool, nodes ...*modelNode) {
	for _, node := range nodes {
		report := &protocol.DiskReport{AvailableSize: 1 << 40}
		for shard := range h.state.IterateShards {
			for listed := range shard.IterateCopies {
				if listed.NodeId == node.id && !hasPostings {
					report.UnindexedCopyIds = append(report.UnindexedCopyIds, listed.Id)
				}
			}
		}
		h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{DiskReport: report})
	}
}

func (h *harness) requireNoPrimariesFor(duration time.Duration, node *modelNode) {
	h.t.Helper()
	for end := h.now + duration; h.now < end; h.runStep() {
		if primaryCount := h.countPrimaries(node.id); primaryCount != 0 {
			h.t.Fatalf("node %d has primaryCount=%d, expected 0 while it may lack postings", node.id, primaryCount)
		}
	}
}

func TestReturningNodeGetsPrimariesOnlyWithItsPostings(t *testing.T) {
	h := newIndexedHarness(t, 3, 6)
	returning := h.nodes[3]
	h.crashNode(returning)
	h.runUntil(time.Second, "the shards are writable", h.isWritable)
	h.startNode(returning.id, returning.id)
	h.requireNoPrimariesFor(5*time.Second, returning) // The report of its previous process no longer counts.
	h.reportPostings(false, returning)
	h.requireNoPrimariesFor(5*time.Second, returning)
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.requireNoPrimariesFor(5*time.Second, returning)
	h.reportPostings(false, returning)
	h.requireNoPrimariesFor(5*time.Second, returning)
	h.reportPostings(true, returning)
	h.runUntil(time.Second, "the primaries return", func() bool { return h.countPrimaries(returning.id) == 2 })
}

func TestSuccessorWithPostingsIsPreferred(t *testing.T) {
	for name, removePrimary := range map[string]func(*harness, *modelNode){
		"crash": (*harness).crashNode,
		"stop":  func(_ *harness, node *modelNode) { node.health = &protocol.NodeHealth{IsStopping: true} },
		"drain": func(h *harness, node *modelNode) { h.submitChange(clustertest.BuildDrain(node.id, true)) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, indexedNumber := range []int{1, 2} {
				h := newIndexedHarness(t, 3, 1)
				members := h.listMemberNodes()
				unindexed := members[3-indexedNumber]
				unindexed.lastSeqNo = 1
				h.reportPostings(false, unindexed)
				removePrimary(h, members[0])
				h.runUntil(200*time.Millisecond, "the copy with postings is primary", func() bool { return h.getPrimaryNode() == members[indexedNumber] })
			}
		})
	}
}

func TestMissingPostingsDoNotDelayWritesOrStops(t *testing.T) {
	for name, removePrimary := range map[string]func(*harness, *modelNode){
		"crash":     (*harness).crashNode,
		"stop":      func(_ *harness, node *modelNode) { node.health = &protocol.NodeHealth{IsStopping: true} },
		"full disk": func(_ *harness, node *modelNode) { node.health = &protocol.NodeHealth{IsDiskFull: true} },
		"drain while all copies build": func(h *harness, node *modelNode) {
			h.reportPostings(false, node)
			h.submitChange(clustertest.BuildDrain(node.id, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newIndexedHarness(t, 6, 1)
			members := h.listMemberNodes()
			h.blocksCatchUp = true
			h.reportPostings(false, members[1:]...)
			removePrimary(h, members[0])
			h.runUntil(200*time.Millisecond, "a replica is primary", func() bool { return slices.Contains(members[1:], h.getPrimaryNode()) })
		})
	}
}

func TestDrainWaitsForAReplicaWithPostings(t *testing.T) {
	h := newIndexedHarness(t, 3, 1)
	members := h.listMemberNodes()
	h.reportPostings(false, members[1:]...)
	h.submitChange(clustertest.BuildDrain(members[0].id, true))
	h.runFor(5 * time.Second)
	if h.getPrimaryNode() != members[0] || h.sealCount != 0 {
		t.Fatalf("primary is on node %d with sealCount=%d, expected node %d and no seal", h.getPrimaryNode().id, h.sealCount, members[0].id)
	}
	h.expectWait("build the secondary indexes")
	h.reportPostings(true, members[2])
	h.runUntil(200*time.Millisecond, "the copy with postings is primary", func() bool { return h.getPrimaryNode() == members[2] })
}
