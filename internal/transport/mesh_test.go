package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

const testTimeout = 20 * time.Second

// testNode is a Mesh with one peer. Its OnFrame blocks until the test receives the frame.
type testNode struct {
	*Mesh
	peerAddress atomic.Value
	frames      chan []byte
	downs       chan protocol.NodeID
	// progressCount counts the calls of OnFrameProgress.
	progressCount atomic.Int64
}

func startNode(t testing.TB, id protocol.NodeID, config *tls.Config) *testNode {
	node := &testNode{frames: make(chan []byte), downs: make(chan protocol.NodeID, 1000)}
	node.peerAddress.Store("")
	node.Mesh = NewMesh(startEndpoint(t, config), MeshOptions{
		NodeID:          id,
		ResolveAddress:  func(protocol.NodeID) string { return node.peerAddress.Load().(string) },
		OnPeerDown:      func(id protocol.NodeID) { node.downs <- id },
		OnFrameProgress: func(protocol.NodeID, uint64) { node.progressCount.Add(1) },
		OnFrame: func(_ protocol.NodeID, frame []byte) {
			select {
			case node.frames <- frame:
			case <-t.Context().Done():
			}
		},
	})
	t.Cleanup(node.Close)
	return node
}

func startNodePair(t testing.TB, config *tls.Config) (first, second *testNode) {
	first, second = startNode(t, 1, config), startNode(t, 2, config)
	first.peerAddress.Store(second.endpoint.GetAddress())
	second.peerAddress.Store(first.endpoint.GetAddress())
	return first, second
}

func (n *testNode) expectFrame(t *testing.T, expected []byte) {
	t.Helper()
	select {
	case frame := <-n.frames:
		if !bytes.Equal(frame, expected) {
			t.Fatalf("received a frame of size %d, expected another of size %d", len(frame), len(expected))
		}
	case id := <-n.downs:
		t.Fatalf("node %d was reported down", id)
	case <-time.After(testTimeout):
		t.Fatal("no frame arrived")
	}
}

func (n *testNode) expectPeerDown(t *testing.T) {
	t.Helper()
	select {
	case <-n.downs:
	case <-time.After(testTimeout):
		t.Fatal("the peer was not reported down")
	}
}

func (e *Endpoint) getConnCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.conns)
}

var waitUntil = testutil.WaitUntil

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		for range 150 {
			first, second := startNodePair(t, config)
			var senders sync.WaitGroup
			for to, sender := range map[protocol.NodeID]*testNode{2: first, 1: second} {
				senders.Go(func() {
					for size := range 10 {
						sender.Send(to, newPayload(size))
					}
				})
			}
			senders.Wait()
			for size := range 10 {
				first.expectFrame(t, newPayload(size))
				second.expectFrame(t, newPayload(size))
			}
			waitUntil(t, "one connection remains", func() bool { return first.endpoint.getConnCount() == 1 && second.endpoint.getConnCount() == 1 })
			if len(first.downs)+len(second.downs) > 0 || first.GetPeerCount() != 1 {
				t.Fatalf("down reports=%d and %d, peer count=%d", len(first.downs), len(second.downs), first.GetPeerCount())
			}
			first.endpoint.Close()
			second.endpoint.Close()
		}
	})
}

func TestSlowFrameReportsProgress(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startNodePair(t, config)
		first.Send(2, newPayload(1))
		second.expectFrame(t, newPayload(1))
		peer := first.getPeer(2)
		peer.mutex.Lock()
		payload, stream := newPayload(1<<16), peer.conn.stream
		peer.mutex.Unlock()
		remaining := encodeFrame(payload)
		waitUntil(t, "the incomplete frame is reported twice", func() bool {
			_, err := stream.Write(remaining[:1])
			requireNoError(t, err)
			remaining = remaining[1:]
			return second.progressCount.Load() >= 2
		})
		_, err := stream.Write(remaining)
		requireNoError(t, err)
		second.expectFrame(t, payload)
	})
}

func TestDelayedLosingDialIsRefused(t *testing.T) {
	first, second := startNodePair(t, nil)
	second.getPeer(1).mutex.Lock()
	second.getPeer(1).dialCount = 1
	second.getPeer(1).mutex.Unlock()
	first.Send(2, []byte("a"))
	second.expectFrame(t, []byte("a"))

	delayed := second.endpoint.newHandshake(ServiceData)
	delayed.SenderID, delayed.ReceiverID, delayed.LastDial = 2, 1, dialID{second.session, 1}
	if _, _, err := second.endpoint.completeDial(t.Context(), dialTCP(t, first.endpoint), first.endpoint.GetAddress(), delayed, false); !errors.Is(err, errDialSuperseded) {
		t.Fatalf("error=%v, expected errDialSuperseded", err)
	}
	second.Send(1, []byte("b"))
	first.expectFrame(t, []byte("b"))
}

func TestQueuedFramesKeepTheirOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startNodePair(t, config)
		first.Send(2, []byte("a"))
		second.expectFrame(t, []byte("a"))
		var payloads [][]byte
		for i := range 40 {
			payloads = append(payloads, newPayload(i+i%2<<20))
		}
		for range 2 {
			for _, payload := range payloads {
				reused := bytes.Clone(payload)
				first.Send(2, reused)
				clear(reused)
			}
			for _, payload := range payloads {
				second.expectFrame(t, payload)
			}
		}
	})
}

func TestFullQueueResetsConnection(t *testing.T) {
	first, _ := startNodePair(t, nil)
	first.Send(2, []byte("a"))
	waitUntil(t, "connected", func() bool { return first.GetPeerCount() == 1 })
	payload := make([]byte, 1<<20)
	for sentSize := 0; first.GetPeerCount() == 1; sentSize += len(payload) {
		if sentSize > 2*maxQueuedSize {
			t.Fatalf("sentSize=%d without a reset", sentSize)
		}
		first.Send(2, payload)
	}
	first.expectPeerDown(t)
}

func TestPeerDownAndRedial(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startNodePair(t, config)
		first.Send(2, []byte("before"))
		second.expectFrame(t, []byte("before"))
		requireNoError(t, second.endpoint.Close())
		first.expectPeerDown(t)

		for _, address := range []string{"", startNode(t, 3, config).endpoint.GetAddress(), startEndpoint(t, config).GetAddress()} {
			first.peerAddress.Store(address)
			first.Send(2, []byte("lost"))
			first.expectPeerDown(t)
		}

		restarted := startNode(t, 2, config)
		first.peerAddress.Store(restarted.endpoint.GetAddress())
		first.Send(2, []byte("after"))
		restarted.expectFrame(t, []byte("after"))
		first.Disconnect(2)
		first.expectPeerDown(t)
		restarted.expectPeerDown(t)
	})
}

func TestRestartedPeerReplacesHalfOpenConnection(t *testing.T) {
	first, second := startNodePair(t, nil)
	second.Send(1, []byte("old"))
	first.expectFrame(t, []byte("old"))
	restarted := startNode(t, 2, nil)
	restarted.peerAddress.Store(first.endpoint.GetAddress())
	restarted.Send(1, []byte("new"))
	first.expectPeerDown(t)
	first.expectFrame(t, []byte("new"))
	first.Send(2, []byte("reply"))
	restarted.expectFrame(t, []byte("reply"))
}

func TestRedialsAreRateLimited(t *testing.T) {
	node := startNode(t, 1, nil)
	startTime := time.Now()
	for range 6 {
		node.Send(2, nil)
		node.expectPeerDown(t)
	}
	if elapsed := time.Since(startTime); elapsed < 5*redialInterval {
		t.Errorf("6 dials took %v, expected at least %v", elapsed, 5*redialInterval)
	}
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMeshRoundTrip reports the CPU time of both ends for a 1 KiB frame and its reply. The
// paced variants let the threads sleep between round trips, as on a lightly loaded node.
func BenchmarkMeshRoundTrip(b *testing.B) {
	for _, variant := range []struct {
		name   string
		config *tls.Config
		pause  time.Duration
	}{{"plaintext", nil, 0}, {"tls", newTLSConfig(b), 0}, {"plaintext-paced", nil, time.Millisecond}, {"tls-paced", newTLSConfig(b), time.Millisecond}} {
		b.Run(variant.name, func(b *testing.B) {
			first, second := startNodePair(b, variant.config)
			payload := newPayload(1 << 10)
			b.ReportAllocs()
			startCPUTime := getProcessCPUTime(b)
			for b.Loop() {
				first.Send(2, payload)
				second.Send(1, <-second.frames)
				<-first.frames
				time.Sleep(variant.pause)
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Nanoseconds())/float64(b.N), "cpu-ns/op")
		})
	}
}
