package dataplane

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestLargeMessagesDoNotOverflowTheSendQueue(t *testing.T) {
	n := newTestNodes(func(_, _ protocol.NodeID) bool { return false })[1]
	key, source := protocol.NewKey("", "id"), make([]byte, maxFrameSize)
	for range 2 * congestedQueueSize / len(source) {
		if n.effects.CanSend(2, len(source)) {
			n.effects.SendAttempt(2, &protocol.Attempt{Writes: []protocol.Write{{Key: key, Source: source}}})
		}
		n.effects.SendAttemptReply(2, &protocol.AttemptReply{ReadResult: protocol.ReadResult{Documents: []protocol.Document{{Key: key, Source: source}}}})
	}
	if size, limit := n.queuedSize, congestedQueueSize+3*len(source); size > limit {
		t.Fatalf("%d bytes are queued, expected at most %d", size, limit)
	}
	n.effects.SendAttemptReply(2, &protocol.AttemptReply{WriteResults: []protocol.WriteResult{{Source: source}}})

	frame := decodeFrame(t, n.links.byPeer[2].frame[frameHeaderSize:])
	readReply, writeReply := frame.AttemptReplies[0], frame.AttemptReplies[len(frame.AttemptReplies)-1]
	if readReply.Status != protocol.AttemptUnavailable || writeReply.Status != protocol.AttemptCompleted {
		t.Errorf("the read has status=%d and the executed write status=%d, expected only the read to be refused", readReply.Status, writeReply.Status)
	}
}

func TestNodeBatchesAGatewaysAttemptsOnlyOnASlowNetwork(t *testing.T) {
	const arrivalInterval = 400 * time.Microsecond
	for latency, expectsBatches := range map[time.Duration]bool{2 * arrivalInterval: false, 20 * arrivalInterval: true} {
		node, defersRequests := newTestNodes(canReachAll)[1], false
		for number := uint64(1); number < 10_000; number++ {
			node.Step(node.driverTime+arrivalInterval, &Inputs{})
			node.endTiming(testGatewayID, number-uint64(latency/arrivalInterval))
			// This stands for an attempt that waits for its replicas. The node has no copy, so it would refuse one at once.
			if node.batcher.StartBatch(1) {
				node.startTiming(&heldAttempt{testGatewayID, *newAttempt(number)})
			} else {
				defersRequests = true
			}
		}
		if defersRequests != expectsBatches {
			t.Errorf("latency=%v: defersRequests=%t, expected %t", latency, defersRequests, expectsBatches)
		}
	}
}
