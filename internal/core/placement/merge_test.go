package placement_test

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

// The disks are 62% full, and merges take a further 25% of one at a time.
func TestMergesMoveNoCopy(t *testing.T) {
	const nodeCount, capacity, mergeSize = 9, 1_000_000, 250_000
	m := newDiskModel(t, 3, slices.Repeat([]int64{capacity}, nodeCount)...)
	m.createIndex("scans", 60, 2)
	m.growShards(func(protocol.ShardID) int64 { return 31_000 })
	m.runUntilSettled()
	for id := range protocol.NodeID(nodeCount) {
		report := m.buildDiskReports()[id+1]
		report.AvailableSize, report.TransientSize = report.AvailableSize-mergeSize, mergeSize
		m.planner.SetDiskReport(id+1, report)
		m.runRound()
		m.runUntilSettled()
	}
	if m.moveCount > 0 {
		t.Fatalf("moveCount=%d and returnCount=%d, expected no move", m.moveCount, m.returnCount)
	}
}
