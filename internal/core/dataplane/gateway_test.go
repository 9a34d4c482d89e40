package dataplane

import (
	"encoding/binary"
	"testing"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
)

const testGatewayID = protocol.GatewayIDFlag | 7

func TestFramesThatSpeakForANodeAreDroppedFromAGateway(t *testing.T) {
	buildProbe := func(hops ...protocol.NodeID) []byte {
		payload, _ := binary.Append(nil, binary.LittleEndian, probeRoute{true, [3]protocol.NodeID(hops)})
		return BuildFrame(FrameProbe, 2, payload)
	}
	for name, encoded := range map[string][]byte{
		"relayed frame":    BuildFrame(FrameRelayed, 2, nil),
		"relayed grants":   buildFrameWithGrants(&Frame{From: testGatewayID, Grants: access.AllGrants}),
		"frame to gateway": BuildFrame(FrameToRelay, testGatewayID+1, nil),
		"state":            BuildFrame(FrameState, 99, []byte{byte(stateexchange.KindState), 0}),
		"answer":           BuildFrame(FrameAnswer, 1, []byte("{}")),
		"pong":             BuildFrame(FramePong, 1, nil),
		"returned probe":   buildProbe(0, 0, testGatewayID),
		"probe of a node":  buildProbe(2, 1, 3),
	} {
		node := newTestNodes(func(_, _ protocol.NodeID) bool { return false })[1]
		if _, isInput := ReceiveFrame(node, testGatewayID, nil, encoded, &protocol.Frame{}); isInput || node.queuedSize > 0 {
			t.Errorf("%s: isInput=%t and %d bytes were sent, expected neither", name, isInput, node.queuedSize)
		}
	}
}

func TestReplicationMessagesOfAGatewayAreDropped(t *testing.T) {
	attempt := (&protocol.Attempt{Number: 1, Shard: 1, Read: &protocol.Read{}}).AppendTo(nil)
	for name, test := range map[string]struct {
		payload    []byte
		isAnswered bool
	}{
		"attempt":       {attempt, true},
		"append":        {(&protocol.Append{Shard: 1, Copy: 1, NeedsReply: true}).AppendTo(nil), false},
		"append reply":  {append((&protocol.AppendReply{}).AppendTo(nil), attempt...), false},
		"attempt reply": {append((&protocol.AttemptReply{}).AppendTo(nil), attempt...), false},
		"witness reply": {append((&protocol.CatalogProbe{IsReply: true}).AppendTo(nil), attempt...), false},
	} {
		for _, frame := range []Frame{
			{From: testGatewayID, Kind: FrameMessages, Payload: test.payload},
			{From: 2, Kind: FrameRelayed, Argument: testGatewayID, Payload: test.payload},
		} {
			node := newTestNodes(func(_, _ protocol.NodeID) bool { return false })[1]
			frame, _ = ReceiveFrame(node, frame.From, nil, BuildFrame(frame.Kind, frame.Argument, frame.Payload), &protocol.Frame{})
			node.received = []Frame{frame}
			node.runIteration(time.Second)
			if isAnswered := node.queuedSize > 0; isAnswered != test.isAnswered {
				t.Errorf("%s in a frame of kind %d: isAnswered=%t, expected %t", name, frame.Kind, isAnswered, test.isAnswered)
			}
			node.links.releaseIdleBuffers()
			node.links.releaseIdleBuffers()
			if len(node.links.byPeer) > 0 {
				t.Errorf("%s: the node keeps the link of an idle gateway", name)
			}
		}
	}
}
