package dataplane

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// testNode is a Plane without storage, in a cluster of nodes 1 to 3.
type testNode struct {
	*Plane
	peers map[protocol.NodeID]*testNode
	// canReach decides which frames arrive. The others count as queued.
	canReach   func(from, to protocol.NodeID) bool
	queuedSize int
	received   []Frame
}

func newTestNodes(canReach func(from, to protocol.NodeID) bool) map[protocol.NodeID]*testNode {
	nodes, state := map[protocol.NodeID]*testNode{}, clustertest.BuildCluster(3, 3)
	for id, record := range state.Nodes {
		n := &testNode{peers: nodes, canReach: canReach}
		n.Plane, nodes[id] = NewPlane(id, NewDefaultOptions(), n, n, nil, nil), n
		n.Step(time.Hour, &Inputs{})
		n.ApplyState(state, record.Incarnation, nil, true)
	}
	return nodes
}

func canReachAll(_, _ protocol.NodeID) bool { return true }

func (n *testNode) Send(to protocol.NodeID, encoded []byte) {
	if peer := n.peers[to]; peer == nil || !n.canReach(n.nodeID, to) {
		n.queuedSize += len(encoded)
	} else if frame, isInput := ReceiveFrame(peer, n.nodeID, nil, bytes.Clone(encoded), nil); isInput {
		peer.received = append(peer.received, frame)
	}
}

func (n *testNode) GetQueuedSize(protocol.NodeID) int                 { return n.queuedSize }
func (n *testNode) IsConnected(protocol.NodeID) bool                  { return true }
func (n *testNode) IsHandshakeQueued(protocol.NodeID) bool            { return false }
func (n *testNode) HasSession() bool                                  { return true }
func (n *testNode) ReportShardChange(protocol.ShardID)                {}
func (n *testNode) Disconnect(protocol.NodeID)                        {}
func (n *testNode) CompleteRequest(*Request)                          {}
func (n *testNode) SendToController(*protocol.NodeMessage)            {}
func (n *testNode) SendState(protocol.NodeID, []byte, *cluster.State) {}
func (n *testNode) InstallPeerState(*cluster.State)                   {}
func (n *testNode) ReportMalformedFrame(protocol.NodeID, error)       {}

// runIteration passes the received frames to the Plane, duration after its previous iteration.
func (n *testNode) runIteration(duration time.Duration) {
	inputs := Inputs{Frames: n.received}
	n.received = nil
	n.Step(n.driverTime+duration, &inputs)
	n.linkMonitor.Tick()
	n.Flush()
}

func decodeFrame(t *testing.T, payload []byte) (frame protocol.Frame) {
	t.Helper()
	if err := frame.Decode(payload); err != nil {
		t.Fatal(err)
	}
	return frame
}

func newAttempt(number uint64) *protocol.Attempt {
	return &protocol.Attempt{Number: number, Shard: 1, Term: 1, Read: &protocol.Read{}}
}

func encodeAttempt(number uint64) []byte { return newAttempt(number).AppendTo(nil) }

func expectFrame(t *testing.T, n *testNode, expected Frame) {
	t.Helper()
	if frames := n.received; len(frames) != 1 || frames[0].From != expected.From || frames[0].Kind != expected.Kind ||
		frames[0].Argument != expected.Argument || !bytes.Equal(frames[0].Payload, expected.Payload) {
		t.Fatalf("frames=%+v, expected %+v", frames, expected)
	}
}

func TestMessagesOfOneIterationShareAFrame(t *testing.T) {
	nodes := newTestNodes(canReachAll)
	nodes[1].effects.SendAttempt(2, newAttempt(1))
	nodes[1].effects.SendAttempt(2, newAttempt(2))
	nodes[1].Flush()
	expectFrame(t, nodes[2], Frame{From: 1, Kind: FrameRequests, Payload: newAttempt(2).AppendTo(encodeAttempt(1))})

	reply := &protocol.AppendReply{Shard: 1}
	nodes[1].effects.SendAttempt(3, newAttempt(3))
	nodes[1].effects.SendAppendReply(3, reply)
	nodes[1].effects.SendAttempt(3, newAttempt(4))
	nodes[1].Flush()
	expectFrame(t, nodes[3], Frame{From: 1, Kind: FrameMessages, Payload: newAttempt(4).AppendTo(reply.AppendTo(encodeAttempt(3)))})
}

func TestLocalFrameMayBeRetained(t *testing.T) {
	n := newTestNodes(canReachAll)[1]
	n.effects.SendAttempt(1, newAttempt(1))
	first := n.links.takeLocalFrame()
	n.effects.SendAttempt(1, newAttempt(2))
	if second := n.links.takeLocalFrame(); !bytes.Equal(first, encodeAttempt(1)) || !bytes.Equal(second, encodeAttempt(2)) {
		t.Errorf("frames are %x and %x, expected attempts 1 and 2", first, second)
	}
}

func TestSilentPeerIsReachedThroughAThirdNode(t *testing.T) {
	nodes := newTestNodes(func(from, to protocol.NodeID) bool { return from == 3 || to == 3 })
	sender, receiver := nodes[1], nodes[2]
	failureTimeout := sender.options.Replication.FailureTimeout
	sender.effects.SendAttempt(2, newAttempt(1))
	sender.Flush()
	sender.runIteration(failureTimeout / 3)
	sender.runIteration(0) // The probe returns.
	sender.runIteration(failureTimeout / 12)
	sender.effects.SendAttempt(2, newAttempt(2))
	sender.Flush()
	expectFrame(t, receiver, Frame{From: 3, Kind: FrameRelayed, Argument: 1, Payload: encodeAttempt(2)})

	receiver.runIteration(0)
	reply := protocol.AttemptReply{Number: 2, Status: protocol.AttemptInDoubt}
	expectFrame(t, sender, Frame{From: 3, Kind: FrameRelayed, Argument: 2, Payload: reply.AppendTo(nil)})
}

// The burst of 48,000 bytes returns in one iteration of 50 ms, so the relay's rate is 960,000 bytes per second.
func TestArrivingFrameKeepsTheDirectPathUnlessARelayIsFaster(t *testing.T) {
	for directRate, expectedRelay := range map[uint64]protocol.NodeID{200_000: 3, 300_000: 0} {
		sender := newTestNodes(func(from, to protocol.NodeID) bool { return from == 3 || to == 3 })[1]
		for iteration := range 100 {
			sender.effects.SendAttempt(2, newAttempt(1))
			sender.Flush()
			frame, _ := ReceiveFrame(sender, 2, nil, BuildProgressFrame(directRate), nil)
			sender.received = append(sender.received, frame)
			sender.runIteration(50 * time.Millisecond)
			if relay := sender.GetRelay(2); relay != expectedRelay && (relay != 0 || iteration >= 5) {
				t.Fatalf("directRate=%d, iteration=%d: relay=%d, expected %d", directRate, iteration, relay, expectedRelay)
			}
		}
	}
}

func TestPongsRestoreTheDirectPathAtBothEnds(t *testing.T) {
	nodes := newTestNodes(canReachAll)
	nodes[1].linkMonitor.HandleFrame(2, 3, false)
	nodes[2].linkMonitor.HandleFrame(1, 3, false)
	for pongCount := 0; nodes[1].GetRelay(2) != 0; pongCount++ {
		if pongCount == 10 {
			t.Fatalf("node 1 is still relayed at pongCount=%d", pongCount)
		}
		nodes[1].runIteration(time.Second)
		nodes[1].runIteration(0)
	}
	if nodes[2].runIteration(0); nodes[2].GetRelay(1) != 0 {
		t.Error("node 2 is still relayed")
	}
}

// FuzzReceiveFrame checks that only a complete header makes a frame an input, and that a Plane survives
// any payload.
func FuzzReceiveFrame(f *testing.F) {
	for kind := range FrameProbe + 2 {
		f.Add(BuildFrame(kind, 3, encodeAttempt(1)))
		f.Add(BuildFrame(kind, 1, []byte(`{"copy":1}`)))
		f.Add(BuildFrame(kind, 1<<40, []byte{3}))
	}
	f.Add(BuildFrame(FrameMessages, 0, (&protocol.AttemptReply{}).AppendTo((&protocol.AppendReply{}).AppendTo((&protocol.Append{}).AppendTo(nil)))))
	f.Add([]byte{byte(FrameMessages)})
	f.Add([]byte{})
	f.Add(BuildFrame(FrameRelayedWithGrants, 3, make([]byte, 4)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		nodes := newTestNodes(canReachAll)
		nodes[2].Send(1, encoded)
		for _, frame := range nodes[1].received {
			expected := encoded[frameHeaderSize:]
			if FrameKind(encoded[0]) == FrameRelayedWithGrants {
				expected = expected[4+binary.LittleEndian.Uint32(expected):]
			}
			if frame.From == 2 && frame.Kind != FrameProbe && !bytes.Equal(frame.Payload, expected) {
				t.Fatalf("Payload=%x, expected %x", frame.Payload, expected)
			}
		}
		nodes[1].runIteration(0)
	})
}
