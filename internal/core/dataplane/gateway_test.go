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
		if _, isInput := ReceiveFrame(node, testGatewayID, nil, encoded, nil); isInput || node.queuedSize > 0 {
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

func TestGatewayWithoutReadGrantMayProbeButNotRead(t *testing.T) {
	node := newTestNodes(canReachAll)[1]
	node.indexNames = map[protocol.ShardID]string{1: "scans"}
	for name, test := range map[string]struct {
		read             *protocol.Read
		grant            string
		expectedTerm     uint64
		expectedKeyCount int
	}{
		"probe":                   {protocol.ProbeRead, "create:scans", 1, 0},
		"probe with a read grant": {protocol.ProbeRead, "read:scans", 1, 1},
		"source of its key":       {&protocol.Read{Keys: protocol.ProbeRead.Keys}, "create:scans", 0, 1},
		"search from its key":     {&protocol.Read{Kind: protocol.ReadSearch, Keys: protocol.ProbeRead.Keys, OmitsSource: true}, "create:scans", 0, 1},
		"other key":               {&protocol.Read{Keys: []protocol.Key{protocol.NewKey("", "1")}, OmitsSource: true}, "create:scans", 0, 1},
	} {
		attempts := []heldAttempt{{testGatewayID, protocol.Attempt{Shard: 1, Term: 1, Read: test.read}}}
		node.refuseForbiddenAttempts(attempts, access.Grants{access.SplitGrant(test.grant)})
		if attempt := attempts[0].attempt; attempt.Term != test.expectedTerm || len(attempt.Read.Keys) != test.expectedKeyCount {
			t.Errorf("%s: term=%d and keys=%q, expected term %d and %d keys", name, attempt.Term, attempt.Read.Keys, test.expectedTerm, test.expectedKeyCount)
		}
	}
}

func TestUnregisteredNodeRefusesAGatewaysAttempt(t *testing.T) {
	node := newTestNodes(canReachAll)[1]
	node.state = nil
	attempts := []heldAttempt{{testGatewayID, protocol.Attempt{Shard: 1, Term: 1, Read: protocol.ProbeRead}}}
	if node.refuseForbiddenAttempts(attempts, nil); attempts[0].attempt.Term != 0 {
		t.Errorf("term=%d, expected 0", attempts[0].attempt.Term)
	}
}
