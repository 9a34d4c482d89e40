package dataplane

import (
	"bytes"
	"testing"

	"syncset/internal/core/protocol"
)

func TestLinksKeepNoCopyOfALargeMessage(t *testing.T) {
	nodes := newTestNodes(canReachAll)
	large := &protocol.Attempt{Number: 2, Writes: []protocol.Write{{Key: protocol.NewKey("", "id"), Source: make([]byte, 4*maxFrameSize)}}}
	expected := large.AppendTo(encodeAttempt(1))
	for peer := range nodes {
		nodes[1].effects.SendAttempt(peer, newAttempt(1))
		nodes[1].effects.SendAttempt(peer, large)
	}
	if !bytes.Equal(nodes[1].links.takeLocalFrame(), expected) {
		t.Error("the local frame differs from attempts 1 and 2")
	}
	nodes[1].effects.SendAttempt(3, newAttempt(3))
	nodes[1].Flush()
	expectFrame(t, nodes[2], Frame{From: 1, Kind: FrameRequests, Payload: expected})
	if frames := nodes[3].received; len(frames) != 2 || !bytes.Equal(frames[0].Payload, expected) || !bytes.Equal(frames[1].Payload, encodeAttempt(3)) {
		t.Errorf("node 3 has %d frames, expected one with attempts 1 and 2, and one with attempt 3", len(frames))
	}
	for _, l := range []*link{&nodes[1].links.local, nodes[1].links.byPeer[2], nodes[1].links.byPeer[3]} {
		if cap(l.frame) > maxFrameSize {
			t.Errorf("peer=%d: the link keeps %d bytes, expected at most %d", l.peer, cap(l.frame), maxFrameSize)
		}
	}
}
