package election

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// SampleInterval is the time between the calls of SlownessMonitor.Tick, and between the pings of a peer.
	SampleInterval = 100 * time.Millisecond
	// A latency is the mean of sampleCount samples, each clipped to the election timeout. So one stall counts little,
	// but the retransmissions of a lossy link do.
	sampleCount = 30
	// A member is slow if, for verdictDelay, a latency is slowFactor times that of a majority, and at least the election
	// timeout over its divisor. A failover waits for about two log writes and eight round trips.
	verdictDelay   = 500 * time.Millisecond
	slowFactor     = 3
	diskDivisor    = 5
	networkDivisor = 15
	// The member's own work delays its pings, and would delay a successor's too. So its round trips may also take the
	// election timeout over coreDivisor for each core that the process uses. See journal/leader-faults.md.
	coreDivisor = 6
	// It stays slow until it has kept up for a backoff, which doubles with each verdict within maxBackoff of the last.
	minBackoff = 5 * time.Second
	maxBackoff = 10 * time.Minute
	// After evidence for fallbackDelay, a leader also hands over to a faster member that is still in its backoff.
	fallbackDelay = 3 * verdictDelay
	// A Raft candidate and its voter each store the term and the vote in three writes. One on each may precede those.
	writesPerElection = 8
)

// Report is what a member tells the others about itself.
type Report struct {
	// DiskLatency is that of a log write, and NetworkLatency the round trip to the nearest majority.
	DiskLatency, NetworkLatency time.Duration
	// SustainedDiskLatency is that of consecutive log writes, and is not clipped to the election timeout.
	SustainedDiskLatency time.Duration
	IsSlow               bool
	// LastIndex is that of the member's log. A SlownessMonitor does not set it.
	LastIndex uint64
}

// series holds the latest samples of a latency. The zero value has only samples of zero.
type series struct {
	samples [sampleCount]time.Duration
	count   int
	sum     time.Duration
}

func (s *series) addSample(sample time.Duration) {
	oldest := &s.samples[s.count%sampleCount]
	s.sum, *oldest, s.count = s.sum+sample-*oldest, sample, s.count+1
}

func (s *series) getMean() time.Duration { return s.sum / sampleCount }

type peer struct {
	roundTrips series
	report     Report
}

// SlownessMonitor decides whether its own member would make a slow leader. Every member measures its disk and its round
// trips to the other voters, and compares them with their reports. A slow member hands the leadership over and yields
// in elections. Equally slow members get no verdict. It is not safe for concurrent use.
type SlownessMonitor struct {
	electionTimeout time.Duration
	// peers has the voters that answered their last ping with a report, by id.
	peers  map[string]*peer
	writes series
	// cpuTimes has the CPU time of the process in each SampleInterval.
	cpuTimes series
	report   Report

	// commonDiskLatency is that which a majority of the others reports, or zero.
	commonDiskLatency time.Duration
	electionDuration  time.Duration

	// lastNormalTime is that of the last Tick without evidence.
	lastTickTime, lastNormalTime time.Duration
	// evidence is that of the verdict, which lasts until verdictEndTime.
	evidence                string
	verdictEndTime, backoff time.Duration
}

// NewSlownessMonitor returns a monitor whose thresholds are fractions of electionTimeout.
func NewSlownessMonitor(electionTimeout time.Duration) *SlownessMonitor {
	return &SlownessMonitor{electionTimeout: electionTimeout, peers: map[string]*peer{}}
}

// RecordPing records a voter's answer.
func (m *SlownessMonitor) RecordPing(voterID string, roundTrip time.Duration, report Report) {
	if m.peers[voterID] == nil {
		m.peers[voterID] = &peer{}
	}
	m.peers[voterID].roundTrips.addSample(min(roundTrip, m.electionTimeout))
	m.peers[voterID].report = report
}

// RecordFailedPing forgets the voter, so that an outage does not count as latency after its return.
func (m *SlownessMonitor) RecordFailedPing(voterID string) {
	delete(m.peers, voterID)
}

// RecordCPUTime precedes each Tick. cpuTime is what the process has used since the previous call.
func (m *SlownessMonitor) RecordCPUTime(cpuTime time.Duration) {
	m.cpuTimes.addSample(cpuTime)
}

// RecordSustainedDiskLatency precedes each Tick.
func (m *SlownessMonitor) RecordSustainedDiskLatency(latency time.Duration) {
	m.report.SustainedDiskLatency = latency
}

// Tick reviews the verdict. writeDuration is that of the last log write, or of the pending one if that is longer.
// voterIDs includes the member itself, unless it does not vote.
func (m *SlownessMonitor) Tick(now, writeDuration time.Duration, voterIDs []string) {
	maps.DeleteFunc(m.peers, func(id string, _ *peer) bool { return !slices.Contains(voterIDs, id) })
	m.writes.addSample(min(writeDuration, m.electionTimeout))
	// Members notice the recovery of their disks at different times, so an old mean must not make one look slow.
	m.report.DiskLatency = min(m.writes.getMean(), writeDuration)
	m.report.NetworkLatency, _ = m.selectLatency(max(1, len(voterIDs)/2), func(p *peer) time.Duration { return p.roundTrips.getMean() })
	voterLatency, _ := m.selectLatency(max(1, len(voterIDs)/2), func(p *peer) time.Duration { return p.report.SustainedDiskLatency })
	m.lastTickTime, m.electionDuration = now, writesPerElection*max(m.report.SustainedDiskLatency, voterLatency)
	switch evidence := m.findEvidence(len(voterIDs)); {
	case evidence == "":
		m.lastNormalTime = now
	case now-m.lastNormalTime >= verdictDelay:
		if !m.report.IsSlow && now-m.verdictEndTime > maxBackoff {
			m.backoff = 0
		}
		if !m.report.IsSlow {
			m.backoff = min(max(2*m.backoff, minBackoff), maxBackoff)
		}
		m.evidence, m.verdictEndTime = evidence, now+m.backoff
	}
	m.report.IsSlow = now < m.verdictEndTime
}

// selectLatency returns the latency that peerCount peers do not exceed, if that many answer.
func (m *SlownessMonitor) selectLatency(peerCount int, getLatency func(*peer) time.Duration) (_ time.Duration, exists bool) {
	var latencies []time.Duration
	for _, p := range m.peers {
		latencies = append(latencies, getLatency(p))
	}
	if len(latencies) < peerCount {
		return 0, false
	}
	slices.Sort(latencies)
	return latencies[peerCount-1], true
}

// findEvidence returns "" unless a majority that excludes this member is much faster.
func (m *SlownessMonitor) findEvidence(voterCount int) string {
	disk, hasMajority := m.selectLatency(voterCount/2+1, func(p *peer) time.Duration { return p.report.DiskLatency })
	m.commonDiskLatency = disk
	network, _ := m.selectLatency(voterCount/2+1, func(p *peer) time.Duration { return p.report.NetworkLatency })
	// A shortage of CPU time looks like a slow network, and can follow the leadership from member to member.
	allowsNetworkVerdict := m.report.IsSlow || len(m.peers)-len(m.listSuccessors()) < (voterCount-1)/2
	coreCount := float64(m.cpuTimes.getMean()) / float64(SampleInterval)
	ownDelay := time.Duration(coreCount * float64(m.electionTimeout/coreDivisor))
	switch own := m.report; {
	case !hasMajority:
	case own.DiskLatency >= max(m.electionTimeout/diskDivisor, slowFactor*disk):
		return describeLatency("its log writes took at least", own.DiskLatency, disk)
	case own.NetworkLatency >= max(m.electionTimeout/networkDivisor, ownDelay, slowFactor*network) && allowsNetworkVerdict:
		return describeLatency("its round trips to the other controllers took", own.NetworkLatency, network)
	}
	return ""
}

func describeLatency(subject string, own, common time.Duration) string {
	return fmt.Sprintf("%s %d ms, against %d ms on the others", subject, own.Milliseconds(), common.Milliseconds())
}

// IsDiskLatencyCommon reports whether the member's log writes are not much slower than those of the others.
func (m *SlownessMonitor) IsDiskLatencyCommon() bool {
	return m.report.DiskLatency < slowFactor*m.commonDiskLatency
}

// GetElectionDuration returns how long the disks of this member and of the fastest majority need to elect it.
func (m *SlownessMonitor) GetElectionDuration() time.Duration {
	return m.electionDuration
}

// GetReport returns the result of the last Tick.
func (m *SlownessMonitor) GetReport() Report {
	return m.report
}

// GetEvidence returns why the member is slow, or "".
func (m *SlownessMonitor) GetEvidence() string {
	if !m.report.IsSlow {
		return ""
	}
	return m.evidence
}

func (m *SlownessMonitor) listSuccessors() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.peers)), func(id string) bool { return m.peers[id].report.IsSlow })
}

// ChooseSuccessor returns the id of the voter that should lead instead of this member, or "". Only one with a
// current log can win.
func (m *SlownessMonitor) ChooseSuccessor() string {
	ids := m.listSuccessors()
	if len(ids) == 0 && m.lastTickTime-m.lastNormalTime >= fallbackDelay && !m.IsDiskLatencyCommon() {
		ids = slices.Sorted(maps.Keys(m.peers))
		ids = slices.DeleteFunc(ids, func(id string) bool { return m.peers[id].report.DiskLatency > m.commonDiskLatency })
	}
	if len(ids) == 0 {
		return ""
	}
	return slices.MinFunc(ids, func(aID, bID string) int {
		a, b := m.peers[aID].report, m.peers[bID].report
		return cmp.Or(cmp.Compare(b.LastIndex, a.LastIndex), cmp.Compare(a.DiskLatency+a.NetworkLatency, b.DiskLatency+b.NetworkLatency))
	})
}
