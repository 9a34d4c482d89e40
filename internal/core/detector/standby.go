package detector

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Standby gathers the evidence of the Detector's second rule on a controller that does not lead, and reaches no
// verdict. Nodes and gateways send it their suspicions, and it probes the suspects over their idle connections. So it
// can tell whether a failover waits for the leader, and the probes run during the election instead of after it.
// Without evidence it needs no ticks. It is not safe for concurrent use. See journal/leader-faults.md.
type Standby struct {
	detector *Detector
	// hasEvidence is set from a report until all evidence has expired.
	hasEvidence bool
}

// NewStandby keeps the node conditions of planner as NewDetector would set them.
func NewStandby(options Options, state *cluster.State, planner *placement.Planner, effects Effects) *Standby {
	return &Standby{detector: NewDetector(options, state, planner, effects)}
}

// AdvanceClock precedes each input.
func (s *Standby) AdvanceClock(elapsed time.Duration) {
	if !s.hasEvidence {
		s.detector.now += elapsed
		return
	}
	s.detector.AdvanceClock(elapsed)
}

// ApplyState adopts the leader's verdicts. The planner must already have state.
func (s *Standby) ApplyState(state *cluster.State, delta *protocol.StateDelta) {
	s.detector.ApplyState(state, &protocol.StateDelta{DeletedNodeIds: delta.DeletedNodeIds})
	for _, record := range delta.Nodes {
		if monitor := s.detector.monitors[record.Id]; monitor != nil {
			*monitor = NodeMonitor{nodeHistory: nodeHistory{lastHealthyTime: s.detector.now}}
		}
		s.detector.updateMonitor(record)
	}
}

// HandleFrame is Detector.HandleSessionlessFrame.
func (s *Standby) HandleFrame(sender *protocol.Node, health *protocol.NodeHealth, suspicions []*protocol.Suspicion) {
	s.hasEvidence = s.hasEvidence || len(suspicions) > 0
	s.detector.HandleSessionlessFrame(sender, health, suspicions)
}

// Tick sends probes, and reports whether a failover waits for the leader: a node that two locations suspect has left
// a probe unanswered for half of the probe's timeout. Processes that are cut off themselves cannot cause that.
func (s *Standby) Tick() (needsLeader, needsTicks bool) {
	d := s.detector
	suspects, racks := d.probeSuspects()
	d.probeRacks(racks)
	for _, suspect := range suspects {
		timeout := d.getMinProbeTimeout()/2 + rackJitterFactor*max(d.leaderJitter.GetValue(d.now), suspect.jitter.GetValue(d.now))
		needsLeader = needsLeader || d.now-suspect.evidence.probeTime >= timeout
	}
	// No heartbeats arrive that would end the evidence.
	s.hasEvidence = false
	for _, monitor := range d.monitorList {
		if d.countLocations(monitor) > 0 || racks[monitor.Record.Rack] != nil {
			s.hasEvidence = true
		} else {
			monitor.evidence = nodeEvidence{}
		}
	}
	return needsLeader, s.hasEvidence
}

// TakeOver returns the Detector of a new leadership, with the evidence so far. isAnnounced reports whether a node has
// a connection on which effects can probe it without a session. The Standby must not be used afterwards.
func (s *Standby) TakeOver(effects Effects, isAnnounced func(protocol.NodeID) bool) *Detector {
	previous := s.detector
	d := NewDetector(previous.options, previous.state, previous.planner, effects)
	for _, monitor := range d.monitorList {
		observed := previous.monitors[monitor.Record.Id]
		monitor.isAnnounced, monitor.evidence = isAnnounced(monitor.Record.Id), observed.evidence
		monitor.jitter.AddSample(0, observed.jitter.GetValue(previous.now))
		monitor.evidence.probeTime -= previous.now
		for location := range monitor.evidence.suspicionTimes {
			monitor.evidence.suspicionTimes[location] -= previous.now
		}
	}
	d.leaderJitter.AddSample(0, previous.leaderJitter.GetValue(previous.now))
	return d
}

// HandleSessionlessFrame accepts a report, or the answer to a probe, from a process that has no session with this
// controller. For a gateway, sender needs the rack under which its reports count.
func (d *Detector) HandleSessionlessFrame(sender *protocol.Node, health *protocol.NodeHealth, suspicions []*protocol.Suspicion) {
	observer := &NodeMonitor{Record: sender, Health: health}
	if monitor := d.monitors[sender.Id]; monitor != nil && !monitor.IsConnected {
		if monitor.evidence.isProbed {
			monitor.jitter.AddSample(d.now, d.now-monitor.evidence.probeTime)
		}
		monitor.jitter.AddSample(d.now, getSchedulingDelay(health))
		monitor.evidence, monitor.lastHeardTime = nodeEvidence{}, d.now
		observer.Record, observer.Status = monitor.Record, monitor.Status
	} else if !protocol.IsGateway(sender.Id) {
		return
	}
	d.recordSuspicions(observer, suspicions)
}

// canProbeWithoutSessions reports whether a new leader reaches all nodes of racks, so that their silence means more
// than that they have yet to find it.
func (d *Detector) canProbeWithoutSessions(racks map[string]*rackEvidence) bool {
	for _, monitor := range d.monitorList {
		if racks[monitor.Record.Rack] != nil && monitor.Status.IsUp && !monitor.isAnnounced {
			return false
		}
	}
	return d.now < d.options.FailureTimeout
}
