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
	n.options.Logger, n.options.FailureTimeout = slog.New(slog.DiscardHandler), 600*time.Millisecond
	n.loop, n.exchanger = newEventLoop(n), newStateExchanger(n)
	n.loop.now = time.Hour
	n.loop.recoverCopies(nil)
	state := clustertest.BuildCluster(3, 3)
	n.loop.host.ApplyState(state, state.Nodes[nodeID].Incarnation, nil, true)
	n.loop.router.SetTime(n.loop.now)
	n.loop.router.ApplyState(state)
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

func runPostedFunctions(t *testing.T, loop *eventLoop) {
	t.Helper()
	for _, handleInput := range waitForInputs(t, loop).functions {
		handleInput()
	}
}

func advanceRouter(loop *eventLoop, duration time.Duration) {
	loop.now += duration
	loop.router.SetTime(loop.now)
	loop.router.Tick()
}

func expectFrame(t *testing.T, loop *eventLoop, expected receivedFrame) {
	t.Helper()
	frames := waitForInputs(t, loop).frames
	if len(frames) != 1 || frames[0].from != expected.from || frames[0].relay != expected.relay ||
		frames[0].hasOnlyRequests != expected.hasOnlyRequests || !bytes.Equal(frames[0].payload, expected.payload) {
		t.Fatalf("frames=%+v, expected %+v", frames, expected)
	}
	loop.router.HandleFrame(expected.from, expected.relay, true)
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
	advanceRouter(sender, sender.node.options.FailureTimeout/3)
	runPostedFunctions(t, sender) // The probe returns.
	advanceRouter(sender, sender.node.options.FailureTimeout/12)
	sender.SendAttempt(2, newAttempt(2))
	sender.links.sendFrames()
	expectFrame(t, receiver, receivedFrame{from: 1, relay: 3, payload: encodeAttempt(2)})

	reply := &protocol.AttemptReply{Number: 2}
	receiver.SendAttemptReply(1, reply)
	receiver.links.sendFrames()
	expectFrame(t, sender, receivedFrame{from: 2, relay: 3, payload: reply.AppendTo(nil)})
}

func TestPongsRestoreTheDirectPathAtBothEnds(t *testing.T) {
	loops := startLinkedLoops(t, canReachAll)
	loops[1].router.HandleFrame(2, 3, false)
	loops[2].router.HandleFrame(1, 3, false)
	for pongCount := 0; loops[1].router.GetRelay(2) != 0; pongCount++ {
		if pongCount == 10 {
			t.Fatalf("node 1 is still relayed at pongCount=%d", pongCount)
		}
		advanceRouter(loops[1], time.Second)
		runPostedFunctions(t, loops[1])
	}
	if runPostedFunctions(t, loops[2]); loops[2].router.GetRelay(1) != 0 {
		t.Error("node 2 is still relayed")
	}
}

// FuzzReceiveFrame checks that only a well-formed header passes a payload to the event loop, and that
// the loop survives any payload.
func FuzzReceiveFrame(f *testing.F) {
	for kind := range byte(frameProbe + 2) {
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
			loop.processFrame(received.from, received.payload)
			loop.router.HandleFrame(received.from, received.relay, hasReplies(&loop.decoded))
		}
		loop.releaseRequests()
		loop.links.sendFrames()
	})
}
