package client

import (
	"sync"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/jitter"
	"syncset/internal/core/protocol"
)

// evidence is what the node contributes to failure detection beside its heartbeats. It is safe for concurrent use.
type evidence struct {
	startTime time.Time
	// suspicions holds a report that the other controllers have yet to get.
	suspicions chan []*protocol.Suspicion

	mutex           sync.Mutex
	schedulingDelay jitter.SchedulingDelay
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

// reportToStandbys sends suspicions to the controllers with which there is no session. They then check whether they
// still hear the leader, and its successor starts with the evidence.
func (c *Client) reportToStandbys(suspicions []*protocol.Suspicion) {
	report := &wire.NodeFrame{Health: c.buildHeartbeat().Health, Message: &protocol.NodeMessage{Suspicions: suspicions}}
	for _, d := range c.dialers {
		switch idle := d.connection; {
		case idle == nil || idle.hasSession:
		case idle.conn.GetWireVersion() < wire.StandbyWireVersion:
			idle.startWrite(&wire.NodeFrame{NeedsLeader: true})
		default:
			idle.startWrite(report)
		}
	}
}

// answerProbe runs on the connection's reader, since events wait for OnState.
func (c *Client) answerProbe(from *connection) {
	if s := c.active.Load(); s != nil && s.connection == from {
		s.sendFrame(c.buildHeartbeat())
	} else {
		from.startWrite(c.buildHeartbeat())
	}
}
