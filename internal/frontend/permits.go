package frontend

import (
	"errors"
	"runtime"
	"sync"
	"time"
)

const (
	// maxHandshakeCount bounds the handshakes that have taken a turn and not yet used it. Otherwise they
	// accumulate behind a garbage collection, and then all run at once.
	maxHandshakeCount = 8
	// maxWaitingHandshakeCount bounds the memory and descriptors of connections that wait for a permit.
	maxWaitingHandshakeCount = 8192
	// Until the server's first reply, handshakes use at most one in coresPerHandshakeCore of the cores, and after it about
	// as much again. CPU permits alone would let them fill every core, which delays the machine's other nodes and
	// lengthens all failure timeouts. See journal/leader-faults.md.
	coresPerHandshakeCore = 8
	// maxPermitDelay keeps one stalled handshake from holding back the next ones.
	maxPermitDelay = 100 * time.Millisecond
)

// permitDelayFactor reads GOMAXPROCS before the node adapts it to the load.
var permitDelayFactor = time.Duration(max(0, maxHandshakeCount*coresPerHandshakeCore/runtime.GOMAXPROCS(0)-1))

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

// releasePermitAfterWork keeps the permit idle in proportion to the time for which a handshake has used it.
func (p *handshakePermits) releasePermitAfterWork(workDuration time.Duration) {
	if delay := min(workDuration*permitDelayFactor, maxPermitDelay); delay > 0 {
		time.AfterFunc(delay, p.releasePermit)
	} else {
		p.releasePermit()
	}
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
