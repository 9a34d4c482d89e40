package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/election"
	"syncset/internal/metrics"
	"syncset/internal/timeutil"
)

const (
	// diskProbeInterval is the time between the empty writes with which the member measures its disk.
	diskProbeInterval = 500 * time.Millisecond
	// While the member is not slower than the others, it also waits for diskProbeDelayFactor times the sustained
	// write duration. Otherwise the probes would occupy a disk that is slow everywhere.
	diskProbeDelayFactor = 4
)

// slownessMonitor runs an election.SlownessMonitor, and hands the leadership over while its member is slow. The pings
// also keep connections open between the followers, so an election needs no TLS handshake. See journal/leader-faults.md.
type slownessMonitor struct {
	member *member
	// pendingPings has the id of each voter that has yet to answer.
	pendingPings sync.Map

	mutex   sync.Mutex
	monitor *election.SlownessMonitor
}

// runChecks returns when the member stops.
func (s *slownessMonitor) runChecks() {
	m, evidence, cpuSeconds := s.member, "", metrics.GetCPUSeconds()
	var nextHandoverTime time.Time
	for startTime := time.Now(); timeutil.SleepFor(m.ctx, election.SampleInterval); {
		voters, _ := m.getMembers()
		var voterIDs []string
		for _, voter := range voters {
			voterIDs = append(voterIDs, voter.Id)
			s.startPing(voter)
		}
		previousCPUSeconds := cpuSeconds
		cpuSeconds = metrics.GetCPUSeconds()
		s.mutex.Lock()
		s.monitor.RecordCPUTime(time.Duration((cpuSeconds - previousCPUSeconds) * float64(time.Second)))
		s.monitor.RecordSustainedDiskLatency(m.store.getSustainedWriteDuration())
		s.monitor.Tick(time.Since(startTime), m.store.getWriteDuration(), voterIDs)
		s.adjustCandidateTimeout()
		s.mutex.Unlock()
		wasSlow := evidence != ""
		evidence = s.getEvidence()
		isSlow, successor, electionDuration := evidence != "", s.chooseSuccessor(), s.getElectionDuration()
		m.elections.updatePreVoter(func(time.Duration) {
			m.elections.preVoter.SetSlow(isSlow && successor != nil)
			m.elections.preVoter.SetElectionDuration(electionDuration)
		})
		if isSlow && !wasSlow {
			m.options.Logger.Warn("this controller is slow, and avoids the leadership", "evidence", evidence)
		}
		if isSlow && successor != nil && time.Now().After(nextHandoverTime) && m.isLeader() {
			s.handOver(successor)
			// Between its attempts, the member commits entries or learns its successor's term from the pings.
			nextHandoverTime = time.Now().Add(callTimeout)
		}
	}
}

// adjustCandidateTimeout makes a Raft candidate wait until the votes are stored. With a fixed timeout, slow disks would
// fail every election. It requires s.mutex.
func (s *slownessMonitor) adjustCandidateTimeout() {
	instance := s.member.raft
	config := instance.ReloadableConfig()
	previous, timeout := config.ElectionTimeout, max(config.HeartbeatTimeout, s.monitor.GetElectionDuration())
	// Each change restarts a candidate's timer, so small ones are skipped.
	if timeout == previous || timeout > max(previous/2, config.HeartbeatTimeout) && timeout < previous*5/4 {
		return
	}
	// A candidate reads its timeout again only after HeartbeatTimeout has decreased.
	heartbeatTimeout := config.HeartbeatTimeout
	for _, offset := range []time.Duration{time.Nanosecond, 0} {
		config.HeartbeatTimeout, config.ElectionTimeout = heartbeatTimeout+offset, timeout+offset
		_ = instance.ReloadConfig(config) // It fails only if ElectionTimeout is below HeartbeatTimeout.
	}
}

func (s *slownessMonitor) getElectionDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.monitor.GetElectionDuration()
}

func (s *slownessMonitor) startPing(voter *wire.Member) {
	if voter.Id == s.member.self.Id {
		return
	}
	if _, isPending := s.pendingPings.LoadOrStore(voter.Id, true); isPending {
		return
	}
	go func() {
		defer s.pendingPings.Delete(voter.Id)
		startTime := time.Now()
		response, err := s.member.callPeer(voter, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_GET_TERM}, callTimeout)
		if err == nil {
			s.member.peerTerms.Store(voter.Id, response.Term)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if report := response.GetLatencies(); err == nil && report != nil {
			s.monitor.RecordPing(voter.Id, time.Since(startTime), election.Report{
				DiskLatency: time.Duration(report.DiskNs), NetworkLatency: time.Duration(report.NetworkNs), IsSlow: report.IsSlow, LastIndex: report.LastIndex,
				SustainedDiskLatency: time.Duration(report.SustainedDiskNs),
			})
		} else {
			s.monitor.RecordFailedPing(voter.Id)
		}
	}()
}

// runDiskProbes returns when the member stops. An idle leader would otherwise learn of its slow disk only from a failover.
func (s *slownessMonitor) runDiskProbes() {
	m := s.member
	for timeutil.SleepFor(m.ctx, diskProbeInterval) {
		s.mutex.Lock()
		delayFactor := time.Duration(0)
		if s.monitor.IsDiskLatencyCommon() {
			delayFactor = diskProbeDelayFactor
		}
		s.mutex.Unlock()
		if last := m.store.lastWrite.Load(); last == nil || time.Since(last.endTime) >= delayFactor*m.store.getSustainedWriteDuration() {
			_ = m.store.DeleteRange(0, 0) // It deletes nothing, but commits like an append. The store reports a failure.
		}
	}
}

func (s *slownessMonitor) buildReport() *wire.Latencies {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.monitor.GetReport()
	return &wire.Latencies{
		DiskNs: int64(report.DiskLatency), NetworkNs: int64(report.NetworkLatency), IsSlow: report.IsSlow, LastIndex: s.member.raft.LastIndex(),
		SustainedDiskNs: int64(report.SustainedDiskLatency),
	}
}

// getEvidence returns why the member is slow, or "".
func (s *slownessMonitor) getEvidence() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.monitor.GetEvidence()
}

// chooseSuccessor returns nil unless a voter would make a faster leader.
func (s *slownessMonitor) chooseSuccessor() *wire.Member {
	voters, _ := s.member.getMembers()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := s.monitor.ChooseSuccessor()
	if index := slices.IndexFunc(voters, func(voter *wire.Member) bool { return voter.Id == id }); index >= 0 {
		return voters[index]
	}
	return nil
}

// handOver makes successor start an election. Raft's own transfer would first wait for a pending log write. No entry is
// sent meanwhile, since a voter that has one more than successor refuses it.
func (s *slownessMonitor) handOver(successor *wire.Member) {
	m := s.member
	m.isHandingOver.Store(true)
	err := m.TimeoutNow("", formatRaftAddress(successor), &raft.TimeoutNowRequest{RPCHeader: localHeader}, &raft.TimeoutNowResponse{})
	m.options.Logger.Info("asked another controller to take over, because this one is slow", "successor", successor.GetName(), "error", err)
	timeutil.SleepFor(m.ctx, m.options.ElectionTimeout)
	m.isHandingOver.Store(false)
}
