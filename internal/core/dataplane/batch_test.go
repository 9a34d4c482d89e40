package dataplane

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestRequestsOfABusyNodeWaitForOneBatchInterval(t *testing.T) {
	const arrivalInterval = 100 * time.Microsecond
	node, longestWait := newTestNodes(canReachAll)[1], time.Duration(0)
	for range 2000 {
		node.batcher.ObserveLatency(time.Second)
		// The shard does not exist, so the request ends when it is started.
		request := &Request{Parts: []protocol.Request{{Shard: 1, Read: &protocol.Read{}}}, Timeout: time.Minute}
		node.Step(node.driverTime+arrivalInterval, &Inputs{Requests: []*Request{request}})
		node.Flush()
		longestWait = max(longestWait, time.Duration(len(node.heldRequests))*arrivalInterval)
	}
	if expected := node.batcher.MaxInterval - arrivalInterval; longestWait != expected {
		t.Errorf("longestWait=%s, expected %s", longestWait, expected)
	}
}
