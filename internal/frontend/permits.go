package frontend

import (
	"errors"
	"sync"
)

const (
	// maxHandshakeCount bounds the handshakes that have taken a turn and not yet used it. Otherwise they
	// accumulate behind a garbage collection, and then all run at once.
	maxHandshakeCount = 8
	// maxWaitingHandshakeCount bounds the memory and descriptors of connections that wait for a permit.
	maxWaitingHandshakeCount = 8192
)

var errTooManyHandshakes = errors.New("too many TLS handshakes are waiting")

// handshakePermits is a semaphore that serves its newest waiter first. In FIFO order, a queue longer than
// the clients' timeout would serve only clients that have already reconnected, and never shrink.
type handshakePermits struct {
	mutex     sync.Mutex
	heldCount int
	waiters   []chan error
}

// acquirePermit fails for the oldest waiter once there are too many.
func (p *handshakePermits) acquirePermit() error {
	result := make(chan error, 1)
	p.mutex.Lock()
	if p.heldCount < maxHandshakeCount {
		p.heldCount++
		result <- nil
	} else if p.waiters = append(p.waiters, result); len(p.waiters) > maxWaitingHandshakeCount {
		p.waiters[0] <- errTooManyHandshakes
		p.waiters = p.waiters[1:]
	}
	p.mutex.Unlock()
	return <-result
}

func (p *handshakePermits) releasePermit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.waiters) - 1; lastIndex >= 0 {
		p.waiters[lastIndex] <- nil
		p.waiters = p.waiters[:lastIndex]
	} else {
		p.heldCount--
	}
}
