package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/timeutil"
)

const (
	probeTimeout  = time.Second
	probeInterval = 250 * time.Millisecond
)

// endpoint is what all clients know about one node.
type endpoint struct {
	index int
	// isDown is set from a failed probe until a successful one. Clients avoid the node meanwhile.
	isDown atomic.Bool
	// recoveryCount invalidates the sessions that were opened before the last outage ended.
	recoveryCount atomic.Uint64
	// faultEpoch is odd while the caller has declared the node failed.
	faultEpoch atomic.Uint64

	mutex sync.Mutex
	probe *probeResult // nil unless the node is being probed
	// idleSessions are shared by routing clients.
	idleSessions []endpointSession
}

// endpointSession is a session with its endpoint's recoveryCount from when it was opened.
type endpointSession struct {
	Session
	recoveryCount uint64
}

func (e *endpoint) putIdleSession(session endpointSession) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idleSessions = append(e.idleSessions, session)
}

// takeIdleSession returns the zero value if no session is idle.
func (e *endpoint) takeIdleSession() (session endpointSession) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idleSessions) > 0 {
		session, e.idleSessions = e.idleSessions[0], e.idleSessions[1:]
	}
	return session
}

func (e *endpoint) closeIdleSessions() {
	for session := e.takeIdleSession(); session.Session != nil; session = e.takeIdleSession() {
		session.Close()
	}
}

// probeResult distinguishes a failed node from a surviving one that answered too slowly.
type probeResult struct {
	decided      chan struct{}
	isNodeFailed bool
}

// endpointSet tracks the availability of a driver's endpoints until its context ends.
type endpointSet struct {
	ctx       context.Context
	driver    Driver
	endpoints []*endpoint
}

func newEndpointSet(ctx context.Context, driver Driver) *endpointSet {
	set := &endpointSet{ctx: ctx, driver: driver}
	for index := range driver.GetEndpoints() {
		set.endpoints = append(set.endpoints, &endpoint{index: index})
	}
	return set
}

// findAvailable returns the first endpoint from firstIndex on that is not down, or else that one.
func (s *endpointSet) findAvailable(firstIndex int) *endpoint {
	for offset := range s.endpoints {
		if candidate := s.endpoints[(firstIndex+offset)%len(s.endpoints)]; !candidate.isDown.Load() {
			return candidate
		}
	}
	return s.endpoints[firstIndex%len(s.endpoints)]
}

// reportFailure starts probing target after a connection failure or a timeout, unless that is under way.
func (s *endpointSet) reportFailure(target *endpoint) *probeResult {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.probe == nil {
		target.probe = &probeResult{decided: make(chan struct{})}
		go s.probeUntilAvailable(target, target.probe)
	}
	return target.probe
}

func (s *endpointSet) probeUntilAvailable(target *endpoint, result *probeResult) {
	isFailed := func() bool { return s.driver.Probe(target.index, time.Now().Add(probeTimeout)) != nil }
	result.isNodeFailed = isFailed()
	target.isDown.Store(result.isNodeFailed)
	close(result.decided)
	for target.isDown.Load() && timeutil.SleepFor(s.ctx, probeInterval) {
		if !isFailed() {
			target.recoveryCount.Add(1)
			target.isDown.Store(false)
		}
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.probe = nil
}
