package linkmonitor

import (
	"reflect"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestOnlyAPeerWithoutAnyPathIsReportedAsSilent(t *testing.T) {
	n := newNetwork(5, 5)
	n.cutLinks([2]protocol.NodeID{1, 2}, [2]protocol.NodeID{1, 3}, [2]protocol.NodeID{2, 3}, [2]protocol.NodeID{3, 4}, [2]protocol.NodeID{3, 5})
	observer := n.nodes[1]
	observer.sendRequest(2) // A relay reaches node 2.
	observer.sendRequest(3)
	for range 45 {
		observer.RouteFrame(4, true) // Node 4 answers only pings.
		n.advanceTime(10 * time.Millisecond)
	}
	expected := [][]protocol.NodeID{{3}, {3}}
	if !reflect.DeepEqual(observer.silenceReports, expected) {
		t.Fatalf("silenceReports=%v, expected %v", observer.silenceReports, expected)
	}
	n.cutLinks()
	n.advanceTime(2 * pingDelay)
	observer.silenceReports = nil
	if n.advanceTime(time.Second); observer.silenceReports != nil {
		t.Fatalf("silenceReports=%v after the links have healed, expected none", observer.silenceReports)
	}
}
