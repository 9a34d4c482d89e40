package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Mesh whose batch interval is not zero makes one write per writePeriod on average.
	writePeriod = 125 * time.Microsecond
	// maxWriteBurst lets a sender that is below that rate write to many peers at once.
	maxWriteBurst = 160
	// maxIdleBatchCapacity bounds the buffer of a batch that returns to writeBufferPool.
	maxIdleBatchCapacity = 256 << 10
)

// batchSender limits the packet rate of a busy Mesh. Above that rate, frames wait in their peer's batch, and
// one goroutine encrypts and writes the batches in rounds. A round of few peers is followed by a short pause,
// so the delay grows only with the number of packets that it saves. See journal/loop-offload.md.
//
// Lock order: a peer's mutex, then mutex.
type batchSender struct {
	// maxDelay is a time.Duration. Zero removes the limit.
	maxDelay       atomic.Int64
	isAsynchronous atomic.Bool

	mutex sync.Mutex
	// nextWriteTime is the state of the token bucket.
	nextWriteTime time.Time
	// waitingPeers have a batch. The goroutine runs while isRunning is set.
	waitingPeers []*peer
	isRunning    bool
}

// SetBatchInterval lets frames wait for up to interval while the Mesh writes more than 8,000 times a second. With
// isAsynchronous, Send leaves all encryption and system calls to another goroutine.
func (m *Mesh) SetBatchInterval(interval time.Duration, isAsynchronous bool) {
	m.sender.maxDelay.Store(int64(interval))
	m.sender.isAsynchronous.Store(isAsynchronous)
}

// allowDirectWrite reports whether the caller may write a frame itself, and then counts that write.
func (s *batchSender) allowDirectWrite() bool {
	if s.isAsynchronous.Load() {
		return false
	} else if s.maxDelay.Load() == 0 {
		return true
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.nextWriteTime) {
		return false
	}
	s.countWrites(now, 1)
	return true
}

// countWrites requires s.mutex.
func (s *batchSender) countWrites(now time.Time, writeCount int) {
	delay := max(s.nextWriteTime.Sub(now), -maxWriteBurst*writePeriod) + time.Duration(writeCount)*writePeriod
	s.nextWriteTime = now.Add(min(delay, time.Duration(s.maxDelay.Load())))
}

func (s *batchSender) addPeer(p *peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingPeers = append(s.waitingPeers, p)
	if !s.isRunning {
		s.isRunning = true
		go s.runRounds()
	}
}

func (s *batchSender) runRounds() {
	for peers := s.waitForRound(nil); len(peers) > 0; peers = s.waitForRound(peers) {
		for _, p := range peers {
			p.writeBatch()
		}
	}
}

// waitForRound returns the peers of the next round, and reuses previous. The goroutine ends if there are none. It
// pauses first even without a waiting peer, which spares Send the wake-up of a thread.
func (s *batchSender) waitForRound(previous []*peer) (peers []*peer) {
	s.mutex.Lock()
	delay := time.Until(s.nextWriteTime)
	s.mutex.Unlock()
	time.Sleep(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peers, s.waitingPeers = s.waitingPeers, previous[:0]
	s.isRunning = len(peers) > 0
	s.countWrites(time.Now(), len(peers))
	return peers
}

// frameBatch is guarded by its peer's mutex.
type frameBatch struct {
	// frames have their headers, and belong to the peer's current connection. An idle peer has no buffer.
	frames []byte
	// writingSize is the size of the frames that writeBatch has taken.
	writingSize int
	// isScheduled holds from addPeer until writeBatch leaves no frames. A direct write would overtake them.
	isScheduled bool
}

// addToBatch requires p.mutex and a connection.
func (p *peer) addToBatch(frame []byte) {
	b := &p.batch
	err := checkFrameSize(len(frame), MaxFrameSize)
	if len(b.frames)+frameHeaderSize+len(frame) > maxQueuedSize {
		err = errQueueFull
	}
	if err != nil {
		p.failConn(err)
		return
	}
	if b.frames == nil {
		b.frames = (*writeBufferPool.Get().(*[]byte))[:0]
	}
	b.frames = append(appendFrameHeader(b.frames, frame), frame...)
	if !b.isScheduled {
		b.isScheduled = true
		p.mesh.sender.addPeer(p)
	}
}

// writeBatch does not hold p.mutex while it writes, so that Send does not wait for it.
func (p *peer) writeBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b := &p.batch
	if conn, frames := p.conn, b.frames; len(frames) > 0 {
		b.frames, b.writingSize = nil, len(frames)
		p.mutex.Unlock()
		_, err := recordWriter{conn}.Write(frames)
		p.mutex.Lock()
		b.writingSize = 0
		if cap(frames) <= maxIdleBatchCapacity {
			writeBufferPool.Put(new(frames))
		}
		if err != nil && p.conn == conn {
			p.failConn(err)
		}
	}
	b.isScheduled = len(b.frames) > 0
	if b.isScheduled {
		p.mesh.sender.addPeer(p)
	}
}
