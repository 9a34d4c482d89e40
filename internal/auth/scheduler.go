package auth

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"syncset/internal/httpapi/rest"
)

const (
	// failurePauseFactor limits wrong passwords to a quarter of one core: after a failed comparison,
	// none starts for this multiple of its duration.
	failurePauseFactor = 3
	maxFailurePause    = time.Second
	// The bounds on distinct credentials that wait for a comparison.
	maxWaitersPerSource = 32
	maxSourceCount      = 256
	// maxFailedSourceCount bounds hashScheduler.failedSources.
	maxFailedSourceCount = 1 << 16
)

// hashScheduler runs one password comparison at a time. Source addresses take turns, so a client
// that sends wrong passwords delays another client's first request by one comparison and one pause.
type hashScheduler struct {
	// isForAdministrators keeps wrong passwords from other addresses from locking a user out. The server's connection
	// limit then replaces maxSourceCount, and a source goes first unless it is in failedSources.
	isForAdministrators bool

	mutex   sync.Mutex
	sources map[netip.Addr]*sourceQueue
	// turns has one channel per source, in the order of service. The first is closed: its comparison or pause is running.
	turns []chan struct{}
	// failedSources have sent a wrong password since the scheduler was last idle.
	failedSources map[netip.Addr]bool
}

type sourceQueue struct {
	// turn is held by the one comparison of this source that waits for or holds the scheduler's turn.
	turn        chan struct{}
	waiterCount int
}

func newHashScheduler(isForAdministrators bool) hashScheduler {
	return hashScheduler{isForAdministrators: isForAdministrators, sources: map[netip.Addr]*sourceQueue{}, failedSources: map[netip.Addr]bool{}}
}

// runComparison runs compare when it is the turn of source, or returns a 429 if too many wait.
func (s *hashScheduler) runComparison(source netip.Addr, compare func() (isMatch bool)) error {
	queue := s.joinQueue(source)
	if queue == nil {
		return rest.NewOverloadedError("too many unverified credentials are waiting for a password check")
	}
	queue.turn <- struct{}{}
	<-s.requestTurn(source)
	startTime := time.Now()
	var pause time.Duration
	isMatch := compare()
	if !isMatch {
		pause = min(failurePauseFactor*time.Since(startTime), maxFailurePause)
	}
	time.AfterFunc(pause, func() {
		s.endTurn(source, isMatch)
		<-queue.turn
		s.leaveQueue(source, queue)
	})
	return nil
}

// requestTurn returns a channel that is closed when source may run a comparison.
func (s *hashScheduler) requestTurn(source netip.Addr) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	turn, index := make(chan struct{}), len(s.turns)
	if index == 0 {
		close(turn)
	} else if s.isForAdministrators && !s.failedSources[source] {
		index = 1
	}
	s.turns = slices.Insert(s.turns, index, turn)
	return turn
}

func (s *hashScheduler) endTurn(source netip.Addr, isMatch bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isMatch {
		s.failedSources[source] = true
	}
	s.turns = s.turns[1:]
	if len(s.turns) > 0 {
		close(s.turns[0])
	}
}

func (s *hashScheduler) joinQueue(source netip.Addr) *sourceQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.sources[source]
	if queue == nil && (s.isForAdministrators || len(s.sources) < maxSourceCount) {
		queue = &sourceQueue{turn: make(chan struct{}, 1)}
		s.sources[source] = queue
	}
	if queue == nil || queue.waiterCount == maxWaitersPerSource {
		return nil
	}
	queue.waiterCount++
	return queue
}

func (s *hashScheduler) leaveQueue(source netip.Addr, queue *sourceQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.waiterCount--; queue.waiterCount == 0 {
		delete(s.sources, source)
	}
	if len(s.sources) == 0 || len(s.failedSources) >= maxFailedSourceCount {
		clear(s.failedSources)
	}
}
