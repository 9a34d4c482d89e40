package transport

import (
	"bytes"
	"crypto/tls"
	"testing"
	"time"
)

func startConnectedPair(t *testing.T, config *tls.Config) (first, second *testNode) {
	first, second = startNodePair(t, config)
	first.Send(2, []byte("a"))
	second.expectFrame(t, []byte("a"))
	return first, second
}

// pauseWrites empties the token bucket for a second.
func (n *testNode) pauseWrites() {
	n.SetBatchInterval(time.Second, false)
	n.sender.mutex.Lock()
	defer n.sender.mutex.Unlock()
	n.sender.nextWriteTime = time.Now().Add(time.Second)
}

func TestFramesKeepTheirOrderAcrossBatchModes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		first, second := startConnectedPair(t, config)
		var payloads [][]byte
		for i := range 3000 {
			payloads = append(payloads, newPayload(i+i%500/499*2*maxIdleBatchCapacity))
			first.SetBatchInterval(time.Duration(i/300%2)*time.Millisecond, i/7%3 == 0)
			reused := bytes.Clone(payloads[i])
			first.Send(2, reused)
			clear(reused)
		}
		for _, payload := range payloads {
			second.expectFrame(t, payload)
		}
		waitUntil(t, "empty queue", func() bool { return first.GetQueuedSize(2) == 0 })
	})
}

func TestWriteRateIsLimitedOnlyWithBatchInterval(t *testing.T) {
	var mesh Mesh
	countDirectWrites := func() (writeCount int) {
		for writeCount < 100_000 && mesh.sender.allowDirectWrite() {
			writeCount++
		}
		return writeCount
	}
	if writeCount := countDirectWrites(); writeCount != 100_000 {
		t.Fatalf("writeCount=%d without a batch interval, expected no limit", writeCount)
	}
	mesh.SetBatchInterval(time.Second, false)
	startTime := time.Now()
	writeCount := countDirectWrites()
	if maxCount := maxWriteBurst + 1 + int(time.Since(startTime)/writePeriod); writeCount < maxWriteBurst || writeCount > maxCount {
		t.Fatalf("writeCount=%d, expected %d to %d", writeCount, maxWriteBurst, maxCount)
	}
}

func TestBatchEndsWithItsConnection(t *testing.T) {
	first, second := startConnectedPair(t, nil)
	first.pauseWrites()
	p := first.getPeer(2)
	p.mutex.Lock()
	p.addToBatch([]byte("lost"))
	p.closeConn()
	p.mutex.Unlock()
	first.expectPeerDown(t)
	second.expectPeerDown(t)
	for _, frame := range []string{"pending", "batched"} {
		first.Send(2, []byte(frame))
		second.expectFrame(t, []byte(frame))
	}
}

func TestBatchCountsAsQueuedAndIsBounded(t *testing.T) {
	first, _ := startConnectedPair(t, nil)
	p := first.getPeer(2)
	p.mutex.Lock()
	p.batch.isScheduled = true // No round takes the batch.
	p.mutex.Unlock()
	payload := make([]byte, maxQueuedSize/4)
	for frameCount := 1; frameCount <= 3; frameCount++ {
		first.Send(2, payload)
		if size, expected := first.GetQueuedSize(2), frameCount*(frameHeaderSize+len(payload)); size != expected {
			t.Fatalf("GetQueuedSize=%d, expected %d", size, expected)
		}
	}
	first.Send(2, payload)
	first.expectPeerDown(t)
}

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

// A node can have a thousand peers, and most are idle after a burst.
func TestIdlePeerKeepsNoBatchBuffer(t *testing.T) {
	first, second := startConnectedPair(t, nil)
	first.SetBatchInterval(0, true)
	payload := newPayload(maxIdleBatchCapacity / 2)
	for range 2 {
		first.Send(2, payload)
		second.expectFrame(t, payload)
		waitUntil(t, "empty queue", func() bool { return first.GetQueuedSize(2) == 0 })
	}
	p := first.getPeer(2)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if capacity := cap(p.batch.frames); capacity > 0 {
		t.Fatalf("an idle peer keeps capacity=%d, expected 0", capacity)
	}
}
