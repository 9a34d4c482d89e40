package client

import (
	"sync"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/jitter"
	"syncset/internal/core/protocol"
)

// suspicionLifetime is how long the latest suspicions are worth sending to a new leader, and the interval
// at which the other controllers are told that the node needs a leader.
const suspicionLifetime = 100 * time.Millisecond

// A suspicion that has recurred for maxSuspicionAge, without a gap as long, is one that a leader has refuted.
const maxSuspicionAge = time.Second

// suspicionPeriod spans the recurring suspicions of one peer.
type suspicionPeriod struct {
	startTime, endTime time.Time
}

// evidence is what the node contributes to failure detection beside its heartbeats. It is safe for concurrent use.
type evidence struct {
	startTime time.Time
	// needsLeader is signaled at most once per suspicionLifetime.
	needsLeader chan struct{}

	mutex                     sync.Mutex
	schedulingDelay           jitter.SchedulingDelay
	suspicions                []*protocol.Suspicion
	suspicionTime, signalTime time.Time
	periods                   map[protocol.NodeID]suspicionPeriod
}

func (e *evidence) recordSchedulingDelay(delay time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.schedulingDelay.AddSample(time.Since(e.startTime), delay)
}

func (e *evidence) addSchedulingDelay(health *protocol.NodeHealth) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Since(e.startTime)
	health.SchedulingDelayMs, health.IsShortOfCpu = uint32(e.schedulingDelay.GetValue(now).Milliseconds()), e.schedulingDelay.IsShortOfCPU(now)
}

// IsShortOfCPU reports whether the process's timers have recently been late throughout.
func (c *Client) IsShortOfCPU() bool {
	c.evidence.mutex.Lock()
	defer c.evidence.mutex.Unlock()
	return c.evidence.schedulingDelay.IsShortOfCPU(time.Since(c.evidence.startTime))
}

// recordSuspicions signals needsLeader only for a recent suspicion. Otherwise a process that is cut off from its
// peers would turn every short pause of the leader into an election.
func (e *evidence) recordSuspicions(now time.Time, suspicions []*protocol.Suspicion) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.suspicions, e.suspicionTime = suspicions, now
	if e.periods == nil {
		e.periods = map[protocol.NodeID]suspicionPeriod{}
	}
	hasRecentSuspicion := false
	for _, suspicion := range suspicions {
		period := e.periods[suspicion.NodeId]
		if now.Sub(period.endTime) >= maxSuspicionAge {
			period.startTime = now
		}
		e.periods[suspicion.NodeId] = suspicionPeriod{period.startTime, now}
		hasRecentSuspicion = hasRecentSuspicion || now.Sub(period.startTime) < maxSuspicionAge
	}
	if hasRecentSuspicion && now.Sub(e.signalTime) >= suspicionLifetime {
		e.signalTime = now
		channels.SendSignal(e.needsLeader)
	}
}

// resendSuspicions gives a new session the suspicions that the previous leader may not have acted on.
func (e *evidence) resendSuspicions(s *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.suspicionTime) < suspicionLifetime {
		s.sendFrame(&wire.NodeFrame{Message: &protocol.NodeMessage{Suspicions: e.suspicions}})
	}
}

// announceNeedForLeader makes the other controllers check whether they still hear the leader.
func (c *Client) announceNeedForLeader() {
	for _, d := range c.dialers {
		if idle := d.connection; idle != nil && !idle.hasSession {
			idle.startWrite(&wire.NodeFrame{NeedsLeader: true})
		}
	}
}
