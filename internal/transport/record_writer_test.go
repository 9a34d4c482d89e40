package transport

import (
	"crypto/tls"
	"testing"
)

func TestRecordsOfLargeFrameShareSystemCalls(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startConnectedPair(t, config)
		p := first.getPeer(2)
		p.mutex.Lock()
		socket, callCount := p.conn.socket, 0
		p.mutex.Unlock()
		socket.mutex.Lock()
		write := socket.write.run
		socket.write.run = func(descriptor uintptr) bool {
			callCount++
			return write(descriptor)
		}
		socket.mutex.Unlock()
		payload := newPayload(maxCopiedPayloadSize)
		first.Send(2, payload)
		second.expectFrame(t, payload)
		if callCount != 1 {
			t.Fatalf("callCount=%d, expected 1", callCount)
		}
	})
}

func startConnectedPair(t *testing.T, config *tls.Config) (first, second *testNode) {
	first, second = startNodePair(t, config)
	first.Send(2, []byte("a"))
	second.expectFrame(t, []byte("a"))
	return first, second
}
