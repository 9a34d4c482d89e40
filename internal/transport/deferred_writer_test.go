package transport

import (
	"crypto/tls"
	"math/rand/v2"
	"testing"
)

func TestDeferredAndDirectFramesKeepTheirOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startNodePair(t, config)
		first.Send(2, newPayload(1))
		second.expectFrame(t, newPayload(1))
		random := rand.New(rand.NewPCG(1, 2))
		for range 40 {
			sizes := make([]int, 20)
			for i := range sizes {
				sizes[i] = random.IntN([]int{100, 100, 40 << 10, 2 * maxDeferredSize}[random.IntN(4)])
				first.SetSendsDeferred(random.IntN(2) == 0)
				frame := newPayload(sizes[i])
				first.Send(2, frame)
				clear(frame)
			}
			for _, size := range sizes {
				second.expectFrame(t, newPayload(size))
			}
		}
	})
}

func TestFailedDeferredWriteReportsThePeerDown(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startNodePair(t, config)
		first.Send(2, newPayload(1))
		second.expectFrame(t, newPayload(1))
		peer := first.getPeer(2)
		peer.mutex.Lock()
		socket := peer.conn.socket
		peer.mutex.Unlock()
		socket.mutex.Lock()
		socket.queuedSize = maxQueuedSize
		socket.mutex.Unlock()

		first.SetSendsDeferred(true)
		first.Send(2, newPayload(2))
		first.expectPeerDown(t)
		second.expectPeerDown(t)
		first.Send(2, newPayload(3))
		second.expectFrame(t, newPayload(3))
	})
}
