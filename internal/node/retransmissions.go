package node

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// retransmissionSampleInterval is also the half-life of the counts.
	retransmissionSampleInterval = 500 * time.Millisecond
	// minSegmentCount keeps a few retransmissions of an idle machine from looking like packet loss.
	minSegmentCount = 5000
)

// retransmissionMeter measures the machine's recent packet loss. It is safe for concurrent use.
type retransmissionMeter struct {
	mutex      sync.Mutex
	sampleTime time.Time
	// total has the kernel's counters at sampleTime, and recent their decayed increments.
	total, recent segmentCounts
}

type segmentCounts struct {
	sent, retransmitted float64
}

// measurePpm returns NodeHealth.RetransmissionPpm, which is zero on a system without /proc.
func (m *retransmissionMeter) measurePpm() uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampleTime) >= retransmissionSampleInterval {
		m.sampleTime = time.Now()
		m.addSample(readSegmentCounts())
	}
	return m.getPpm()
}

func (m *retransmissionMeter) addSample(total segmentCounts) {
	if m.total.sent > 0 && total.sent >= m.total.sent {
		m.recent.sent = m.recent.sent/2 + total.sent - m.total.sent
		m.recent.retransmitted = m.recent.retransmitted/2 + max(0, total.retransmitted-m.total.retransmitted)
	}
	m.total = total
}

func (m *retransmissionMeter) getPpm() uint32 {
	return uint32(1e6 * m.recent.retransmitted / max(m.recent.sent, minSegmentCount))
}

// readSegmentCounts returns the TCP counters of the network namespace, or zeros if they cannot be read.
func readSegmentCounts() segmentCounts {
	self, err := procfs.Self()
	if err != nil {
		return segmentCounts{}
	}
	counters, err := self.Snmp()
	if err != nil || counters.OutSegs == nil || counters.RetransSegs == nil {
		return segmentCounts{}
	}
	return segmentCounts{*counters.OutSegs, *counters.RetransSegs}
}
