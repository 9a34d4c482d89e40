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

// The hot shard's requests wait for the scheduler, and then take under a millisecond.
func TestQueueOfAHotShardDoesNotLengthenTheBatchInterval(t *testing.T) {
	const iterationDuration, connectionCount = 50 * time.Microsecond, 3000
	nodes, read := startStripedNodes(t), &protocol.Read{Kind: protocol.ReadKeys, Keys: []protocol.Key{protocol.NewKey("", "id")}}
	sender, sentCount, longestDelay := nodes[1], 0, time.Duration(0)
	sender.batcher.MaxInterval = 3 * time.Millisecond
	for iteration := range 1900 {
		requests := []*Request{{Timeout: time.Minute, Parts: []protocol.Request{{Shard: protocol.ShardID(2 + iteration%50), Read: read}}}}
		for sentCount++; sentCount-sender.completedCount < connectionCount && iteration > 100; sentCount++ {
			requests = append(requests, &Request{Timeout: time.Minute, Parts: []protocol.Request{{Shard: 1, Read: read}}})
		}
		sender.runStripedIteration(t, iterationDuration, requests...)
		nodes[2].runStripedIteration(t, iterationDuration)
		nodes[3].runStripedIteration(t, iterationDuration)
		longestDelay = max(longestDelay, sender.batcher.GetBatchDelay())
	}
	if longestDelay == 0 || longestDelay > time.Millisecond {
		t.Errorf("longestDelay=%s, expected the shortest interval of 1ms", longestDelay)
	}
}
