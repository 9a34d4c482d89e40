package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"syncset/internal/channels"
)

const (
	// A round starts between minRoundSize and maxRoundSize client requests. Its size is halved after a
	// round longer than maxRoundDuration, and otherwise grows by roundSizeStep.
	minRoundSize  = 16
	maxRoundSize  = 128
	roundSizeStep = 4
	// maxRoundDuration exceeds the 10 to 20 ms after which a runtime without idle threads polls the network.
	maxRoundDuration = 25 * time.Millisecond
	// Waiting responses leave the requests at least 1/minRequestShareDivisor of a round.
	minRequestShareDivisor = 4
	// A round has one permit for new connections per requestsPerConnectionPermit of its size. A TLS connection
	// takes two: for its handshake and for its first request.
	requestsPerConnectionPermit = 4
)

// permitScheduler gives a node's own goroutines priority over its clients' requests and new connections.
// The Go scheduler has no priorities: a peer's frame, the event loop and the log writer would each wait
// behind the goroutines of all readable client connections, for longer than the failure timeout. So these
// wait for a permit, and permits are issued in rounds. A round ends as soon as a thread is idle, so nothing
// waits while CPU time is available. See journal/client-turns.md.
type permitScheduler struct {
	// Responses have their own queue, so that finished work never waits behind new requests.
	requests, responses, connections permitQueue
	needsRound                       chan struct{}
	pollerProbe
}

func newPermitScheduler() (s *permitScheduler, err error) {
	s = &permitScheduler{needsRound: make(chan struct{}, 1)}
	s.requests = permitQueue{permits: make(chan struct{}, maxRoundSize), needsRound: s.needsRound}
	s.responses = permitQueue{permits: make(chan struct{}, maxRoundSize), needsRound: s.needsRound}
	s.connections = permitQueue{permits: make(chan struct{}, maxRoundSize/requestsPerConnectionPermit), needsRound: s.needsRound}
	s.pollerProbe, err = newPollerProbe()
	return s, err
}

// AcquirePermit implements service.Backend.
func (s *permitScheduler) AcquirePermit() {
	s.requests.acquirePermit()
}

// AcquireConnectionPermit implements service.Backend.
func (s *permitScheduler) AcquireConnectionPermit() {
	s.connections.acquirePermit()
}

// hasRequestBacklog reports whether more requests wait for a permit than the smallest round starts. s may be nil.
func (s *permitScheduler) hasRequestBacklog() bool {
	return s != nil && s.requests.waiterCount.Load() > minRoundSize
}

// runRounds issues permits until ctx ends, after which nothing waits for one.
func (s *permitScheduler) runRounds(ctx context.Context) {
	defer s.closePipe()
	defer close(s.requests.permits)
	defer close(s.responses.permits)
	defer close(s.connections.permits)
	for roundSize := maxRoundSize; ; {
		s.startRound(roundSize)
		select {
		case <-s.needsRound:
		case <-ctx.Done():
			return
		}
		startTime := time.Now()
		if s.waitForPoller() != nil { // Not every platform can poll a pipe.
			runtime.Gosched()
		}
		roundSize = getNextRoundSize(roundSize, time.Since(startTime))
	}
}

// startRound starts fewer requests while responses wait. With equal numbers a backlog of responses would never drain.
func (s *permitScheduler) startRound(roundSize int) {
	excessCount := max(0, int(s.responses.waiterCount.Load())-roundSize)
	s.requests.issuePermits(max(roundSize-excessCount, roundSize/minRequestShareDivisor))
	s.responses.issuePermits(roundSize)
	s.connections.issuePermits(roundSize / requestsPerConnectionPermit)
}

func getNextRoundSize(roundSize int, roundDuration time.Duration) int {
	if roundDuration > maxRoundDuration {
		return max(roundSize/2, minRoundSize)
	}
	return min(roundSize+roundSizeStep, maxRoundSize)
}

// permitQueue is a token bucket whose waiters are served in FIFO order.
type permitQueue struct {
	permits    chan struct{}
	needsRound chan<- struct{}
	// waiterCount counts the goroutines that have found no permit.
	waiterCount atomic.Int32
}

func (q *permitQueue) acquirePermit() {
	select {
	case <-q.permits:
	default:
		q.waiterCount.Add(1)
		<-q.permits
		q.waiterCount.Add(-1)
	}
	if len(q.permits) <= cap(q.permits)/2 {
		channels.SendSignal(q.needsRound)
	}
}

// issuePermits counts the unused permits toward permitCount.
func (q *permitQueue) issuePermits(permitCount int) {
	for range permitCount - len(q.permits) {
		q.permits <- struct{}{}
	}
}
