package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	// A round starts between minRoundSize and maxRoundSize client requests. Its size is halved after a
	// round longer than maxRoundDuration, and otherwise grows by roundSizeStep.
	minRoundSize  = 16
	maxRoundSize  = 128
	roundSizeStep = 4
	// maxRoundDuration exceeds the 10 to 20 ms after which a runtime without idle threads polls the network.
	maxRoundDuration = 25 * time.Millisecond
	// A round has one turn for new connections per requestsPerConnectionTurn of its size.
	requestsPerConnectionTurn = 16
)

// turnScheduler gives a node's own goroutines priority over its clients' requests and new connections.
// The Go scheduler has no priorities: a peer's frame, the event loop and the log writer would each wait
// behind the goroutines of all readable client connections, for longer than the failure timeout. So these
// wait for a turn, and turns are issued in rounds. A round ends as soon as a thread is idle, so nothing
// waits while CPU time is available. See journal/client-turns.md.
type turnScheduler struct {
	requests, connections  turnQueue
	needsRound             chan struct{}
	pipeReader, pipeWriter *os.File
}

func newTurnScheduler() (s *turnScheduler, err error) {
	s = &turnScheduler{needsRound: make(chan struct{}, 1)}
	s.requests = turnQueue{turns: make(chan struct{}, maxRoundSize), needsRound: s.needsRound}
	s.connections = turnQueue{turns: make(chan struct{}, maxRoundSize/requestsPerConnectionTurn), needsRound: s.needsRound}
	if s.pipeReader, s.pipeWriter, err = os.Pipe(); err != nil {
		return nil, fmt.Errorf("create the turn scheduler's pipe: %w", err)
	}
	return s, nil
}

// runRounds issues turns until ctx ends, after which nothing waits for one.
func (s *turnScheduler) runRounds(ctx context.Context) {
	defer s.pipeReader.Close()
	defer s.pipeWriter.Close()
	defer close(s.requests.turns)
	defer close(s.connections.turns)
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

func (s *turnScheduler) startRound(roundSize int) {
	s.requests.issueTurns(roundSize)
	s.connections.issueTurns(roundSize / requestsPerConnectionTurn)
}

func getNextRoundSize(roundSize int, roundDuration time.Duration) int {
	if roundDuration > maxRoundDuration {
		return max(roundSize/2, minRoundSize)
	}
	return min(roundSize+roundSizeStep, maxRoundSize)
}

// waitForPoller returns after the runtime has polled the network, which it does when a thread is idle.
// Every socket that was ready earlier has then been reported. runtime.Gosched does not ensure that.
func (s *turnScheduler) waitForPoller() error {
	rawReader, err := s.pipeReader.SyscallConn()
	if err != nil {
		return err
	}
	var message [1]byte
	var writeError error
	isWritten := false
	// The callback writes, because Read discards the readiness events that precede it.
	err = rawReader.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, writeError = s.pipeWriter.Write(message[:])
		isWritten = true
		return writeError != nil
	})
	if err = errors.Join(err, writeError); err == nil {
		_, err = s.pipeReader.Read(message[:])
	}
	return err
}

// turnQueue is a token bucket whose waiters are served in FIFO order.
type turnQueue struct {
	turns      chan struct{}
	needsRound chan<- struct{}
}

func (q *turnQueue) waitForTurn() {
	<-q.turns
	if len(q.turns) <= cap(q.turns)/2 {
		select {
		case q.needsRound <- struct{}{}:
		default:
		}
	}
}

// issueTurns counts the unused turns toward turnCount.
func (q *turnQueue) issueTurns(turnCount int) {
	for range turnCount - len(q.turns) {
		q.turns <- struct{}{}
	}
}
