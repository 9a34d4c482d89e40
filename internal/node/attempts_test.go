package node

import (
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

func TestLargeMessagesDoNotOverflowTheSendQueue(t *testing.T) {
	loop := newTestLoop(t, 1)
	endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: loop.node.options.Logger})
	requireNoError(t, err)
	defer endpoint.Close()
	// The dial never starts, so all frames stay queued.
	mesh := transport.NewMesh(endpoint, transport.MeshOptions{
		NodeID: 1, OnPeerDown: func(protocol.NodeID) {}, ResolveAddress: func(protocol.NodeID) string { <-t.Context().Done(); return "" },
	})
	defer mesh.Close()
	loop.links.mesh.Store(mesh)

	key, source := protocol.NewKey("", "id"), make([]byte, maxFrameSize)
	for range 2 * congestedQueueSize / len(source) {
		loop.SendAttempt(2, &protocol.Attempt{Number: 7, Writes: []protocol.Write{{Key: key, Source: source}}})
		loop.SendAttemptReply(2, &protocol.AttemptReply{ReadResult: protocol.ReadResult{Documents: []protocol.Document{{Key: key, Source: source}}}})
	}
	if size, limit := mesh.GetQueuedSize(2), congestedQueueSize+3*len(source); size > limit {
		t.Fatalf("%d bytes are queued, expected at most %d", size, limit)
	}
	loop.SendAttemptReply(2, &protocol.AttemptReply{WriteResults: []protocol.WriteResult{{Source: source}}})

	var frame protocol.Frame
	requireNoError(t, frame.Decode(loop.links.takeLocalFrame()))
	if refusal := frame.AttemptReplies[0]; refusal.Number != 7 || refusal.Status != protocol.AttemptUnavailable || refusal.IsFenced {
		t.Errorf("the unsent attempt is answered with %+v, expected AttemptUnavailable without IsFenced", refusal)
	}
	requireNoError(t, frame.Decode(loop.links.getLink(2).frame[frameHeaderSize:]))
	readReply, writeReply := frame.AttemptReplies[0], frame.AttemptReplies[len(frame.AttemptReplies)-1]
	if readReply.Status != protocol.AttemptUnavailable || writeReply.Status != protocol.AttemptCompleted {
		t.Errorf("the read has status=%d and the executed write status=%d, expected only the read to be refused", readReply.Status, writeReply.Status)
	}
}
