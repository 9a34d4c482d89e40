package failover_test

import (
	"testing"
	"time"
)

// BenchmarkListWaits measures how long a status request blocks the leader in the middle of a rack loss.
func BenchmarkListWaits(b *testing.B) {
	h := newHarness(b, defaultOptions, 1000, 10, 20_000)
	for _, node := range h.nodeList {
		node.ignoresSeals = true
	}
	for _, node := range h.listRack("rack3") {
		h.crashNode(node)
	}
	h.runFor(100 * time.Millisecond)
	for b.Loop() {
		h.leader.ListWaits(h.now)
	}
}
