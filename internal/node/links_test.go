package node

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// newTestLoop returns the event loop of a node without storage, in a cluster of nodes 1 to 3. The test drives it.
func newTestLoop(t testing.TB, nodeID protocol.NodeID) *eventLoop {
	n := &Node{
		ctx: t.Context(), options: newMinimalOptions(), directory: &dataDirectory{identity: identity{NodeID: nodeID}},
		querySlots: semaphore.NewWeighted(0), // Answering a query needs storage.
	}
	n.options.Logger, n.options.FailureTimeout = slog.New(slog.DiscardHandler), 6*pingDelay
	n.loop, n.exchanger = newEventLoop(n), newStateExchanger(n)
	n.loop.now = time.Hour
	n.loop.recoverCopies(nil)
	state := clustertest.BuildCluster(3, 3)
	n.loop.host.ApplyState(state, state.Nodes[nodeID].Incarnation, nil, true)
	n.loop.links.applyState(state)
	return n.loop
}

// startLinkedLoops connects nodes 1 to 3 over loopback. canReach decides which frames arrive.
func startLinkedLoops(t testing.TB, canReach func(from, to protocol.NodeID) bool) map[protocol.NodeID]*eventLoop {
	loops, addresses := map[protocol.NodeID]*eventLoop{}, map[protocol.NodeID]string{}
	for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
		loop := newTestLoop(t, nodeID)
		endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: loop.node.options.Logger})
		requireNoError(t, err)
		mesh := transport.NewMesh(endpoint, transport.MeshOptions{
			NodeID: nodeID, ResolveAddress: func(id protocol.NodeID) string { return addresses[id] }, OnPeerDown: func(protocol.NodeID) {},
			OnFrame: func(from protocol.NodeID, frame []byte) {
				if canReach(from, nodeID) {
					loop.links.receiveFrame(from, frame)
				}
			},
		})
		t.Cleanup(func() {
			mesh.Close()
			requireNoError(t, endpoint.Close())
		})
		loop.links.mesh.Store(mesh)
		loops[nodeID], addresses[nodeID] = loop, endpoint.GetAddress()
	}
	return loops
}

func canReachAll(_, _ protocol.NodeID) bool { return true }

func newAttempt(number uint64) *protocol.Attempt {
	return &protocol.Attempt{Number: number, Shard: 1, Term: 1, Read: &protocol.Read{}}
}

func encodeAttempt(number uint64) []byte { return newAttempt(number).AppendTo(nil) }

func buildFrame(kind byte, node protocol.NodeID, payload []byte) []byte {
	return append(setFrameHeader(make([]byte, frameHeaderSize), kind, node), payload...)
}

func waitForInputs(t *testing.T, loop *eventLoop) (taken inputs) {
	t.Helper()
	select {
	case <-loop.wakeup:
	case <-time.After(30 * time.Second):
		t.Fatalf("node %d received no input", loop.links.nodeID)
	}
	loop.swapInputs(&taken)
	return taken
}

func expectFrame(t *testing.T, loop *eventLoop, expected receivedFrame) {
	t.Helper()
	frames := waitForInputs(t, loop).frames
	if len(frames) != 1 || frames[0].from != expected.from || frames[0].relay != expected.relay ||
		frames[0].hasOnlyRequests != expected.hasOnlyRequests || !bytes.Equal(frames[0].payload, expected.payload) {
		t.Fatalf("frames=%+v, expected %+v", frames, expected)
	}
	loop.links.noteFrame(frames[0])
}

func TestMessagesOfOneIterationShareAFrame(t *testing.T) {
	loops := startLinkedLoops(t, canReachAll)
	loops[1].SendAttempt(2, newAttempt(1))
	loops[1].SendAttempt(2, newAttempt(2))
	loops[1].links.sendFrames()
	expectFrame(t, loops[2], receivedFrame{from: 1, payload: newAttempt(2).AppendTo(encodeAttempt(1)), hasOnlyRequests: true})

	reply := &protocol.AppendReply{Shard: 1}
	loops[1].SendAppendReply(2, reply)
	loops[1].SendAttempt(2, newAttempt(3))
	loops[1].links.sendFrames()
	expectFrame(t, loops[2], receivedFrame{from: 1, payload: newAttempt(3).AppendTo(reply.AppendTo(nil))})
}

func TestLocalFrameMayBeRetained(t *testing.T) {
	loop := newTestLoop(t, 1)
	loop.SendAttempt(1, newAttempt(1))
	first := loop.links.takeLocalFrame()
	loop.SendAttempt(1, newAttempt(2))
	if second := loop.links.takeLocalFrame(); !bytes.Equal(first, encodeAttempt(1)) || !bytes.Equal(second, encodeAttempt(2)) {
		t.Errorf("frames are %x and %x, expected attempts 1 and 2", first, second)
	}
}

func TestSilentPeerIsReachedThroughAThirdNode(t *testing.T) {
	loops := startLinkedLoops(t, func(from, to protocol.NodeID) bool { return from == 3 || to == 3 })
	sender, receiver := loops[1], loops[2]
	sender.SendAttempt(2, newAttempt(1))
	sender.links.sendFrames()
	sender.now += sender.node.options.FailureTimeout/2 - 1
	if sender.links.checkSilentPeers(); sender.links.getLink(2).relay != 0 {
		t.Fatal("the link is relayed before half the failure timeout")
	}
	sender.now++
	sender.links.checkSilentPeers()
	sender.SendAttempt(2, newAttempt(2))
	sender.links.sendFrames()
	expectFrame(t, receiver, receivedFrame{from: 1, relay: 3, payload: encodeAttempt(2)})

	reply := &protocol.AttemptReply{Number: 2}
	receiver.SendAttemptReply(1, reply)
	receiver.links.sendFrames()
	expectFrame(t, sender, receivedFrame{from: 2, relay: 3, payload: reply.AppendTo(nil)})
}

func TestPongRestoresTheDirectPathAtBothEnds(t *testing.T) {
	loops := startLinkedLoops(t, canReachAll)
	links := []*link{loops[1].links.getLink(2), loops[2].links.getLink(1)}
	links[0].relay, links[1].relay = 3, 3
	loops[1].links.checkSilentPeers()
	for index, loop := range []*eventLoop{loops[1], loops[2]} {
		for _, handleInput := range waitForInputs(t, loop).functions {
			handleInput()
		}
		if relay := links[index].relay; relay != 0 {
			t.Errorf("node %d has relay=%d, expected 0", loop.links.nodeID, relay)
		}
	}
}

func TestRepliesFollowThePeersNewRelay(t *testing.T) {
	loop := newTestLoop(t, 1)
	for _, step := range []struct {
		delay                        time.Duration
		incomingRelay, expectedRelay protocol.NodeID
	}{
		{0, 3, 3},
		{3 * pingDelay, 4, 4},
		{pingDelay / 10, 5, 4}, // Both ends may have changed at once, and must not keep swapping.
		{pingDelay, 5, 5},
	} {
		loop.now += step.delay
		loop.links.noteFrame(receivedFrame{from: 2, relay: step.incomingRelay})
		if relay := loop.links.getLink(2).relay; relay != step.expectedRelay {
			t.Fatalf("relay=%d after %+v", relay, step)
		}
	}
}

// FuzzReceiveFrame checks that only a well-formed header passes a payload to the event loop, and that
// the loop survives any payload.
func FuzzReceiveFrame(f *testing.F) {
	for kind := range byte(frameState + 2) {
		f.Add(buildFrame(kind, 3, encodeAttempt(1)))
		f.Add(buildFrame(kind, 1, []byte(`{"copy":1}`)))
	}
	f.Add(buildFrame(frameDirect, 0, (&protocol.AttemptReply{}).AppendTo((&protocol.AppendReply{}).AppendTo((&protocol.Append{}).AppendTo(nil)))))
	f.Add([]byte{frameDirect})
	f.Add([]byte{})
	mesh := startLinkedLoops(f, canReachAll)[1].links.mesh.Load()
	mesh.Close() // Sends are dropped.
	f.Fuzz(func(t *testing.T, frame []byte) {
		loop, expectedCount := newTestLoop(t, 1), 0
		if len(frame) >= frameHeaderSize && (frame[0] == frameDirect || frame[0] == frameRequests || frame[0] == frameRelayed) {
			expectedCount = 1
		}
		loop.links.mesh.Store(mesh)
		loop.links.receiveFrame(2, bytes.Clone(frame))
		if frameCount := len(loop.pending.frames); frameCount != expectedCount {
			t.Fatalf("frameCount=%d, expected %d", frameCount, expectedCount)
		}
		loop.gate.beginIteration(loop.now)
		for _, received := range loop.pending.frames {
			if !bytes.Equal(received.payload, frame[frameHeaderSize:]) {
				t.Fatalf("payload=%x, expected %x", received.payload, frame[frameHeaderSize:])
			}
			loop.links.noteFrame(received)
			loop.processFrame(received.from, received.payload)
		}
		loop.releaseRequests()
		loop.links.sendFrames()
	})
}
