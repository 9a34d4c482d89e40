package dataplane

import (
	"testing"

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
