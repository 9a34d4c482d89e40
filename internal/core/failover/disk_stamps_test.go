package failover_test

import (
	"testing"
	"time"

	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

func (h *harness) reportPosition(node *modelNode, position uint64) {
	node.health = &protocol.NodeHealth{Stamp: &protocol.DiskStamp{Incarnation: h.state.Nodes[node.id].Incarnation, LogPosition: position}}
}

func (h *harness) expectRecordedPosition(node *modelNode, expected uint64) {
	h.t.Helper()
	if stamp := h.state.GetRecordedStamp(node.id); stamp.GetLogPosition() != expected {
		h.t.Fatalf("node %d has the stamp {%v}, expected log_position=%d", node.id, stamp, expected)
	}
}

func TestStampsCostOneEntryPerIntervalAndNoneWhileIdle(t *testing.T) {
	const intervalCount, stepCount = 5, 10
	h := newHarness(t, failover.GetDefaultOptions(), 30, 3, 30)
	h.runUntilQuiet(10 * time.Second)
	h.entryCount = 0
	version := h.state.Version
	for position := range uint64(intervalCount * stepCount) {
		for _, node := range h.nodeList {
			h.reportPosition(node, position+1)
		}
		h.runFor(failover.StampInterval / stepCount)
	}
	h.runFor(time.Minute)
	for _, node := range h.nodeList {
		h.expectRecordedPosition(node, intervalCount*stepCount)
	}
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.runFor(time.Minute)
	if h.entryCount > intervalCount+1 || h.state.Version != version {
		t.Errorf("entryCount=%d version=%d, expected at most %d entries and version %d", h.entryCount, h.state.Version, intervalCount+1, version)
	}
}

func TestStampIsCommittedAfterAFailedProposalAndAtTheEndOfASession(t *testing.T) {
	h := newHarness(t, failover.GetDefaultOptions(), 3, 3, 1)
	h.runUntilQuiet(10 * time.Second)
	node := h.nodeList[0]
	h.reportPosition(node, 1)
	h.failsProposals = true
	h.runFor(failover.StampInterval / 4)
	h.failsProposals = false
	h.runFor(failover.StampInterval)
	h.expectRecordedPosition(node, 1)

	h.reportPosition(node, 2)
	h.runFor(failover.StampInterval / 4)
	h.expectRecordedPosition(node, 1)
	h.crashNode(node)
	h.runFor(50 * time.Millisecond)
	h.expectRecordedPosition(node, 2)
}
