package simulation

import (
	"testing"
	"time"
)

// holdRackTraffic cuts the rack of nodes a and d off for duration. As with TCP, nothing is lost, and each connection
// resumes after its own retransmission timeout of up to maxBackoff.
func (s *slowNodeTest) holdRackTraffic(duration, maxBackoff time.Duration) {
	isInRack := func(m *machine) bool { return m == s.nodes[0].machine || m == s.nodes[3].machine }
	endTime := s.now + duration
	s.nodes[0].retransmissionPpm, s.nodes[3].retransmissionPpm = 8000, 8000
	s.intercept = func(m *message) bool {
		resumeTime := endTime + maxBackoff*time.Duration((m.from.index+m.to.index)%4)/3
		if isInRack(m.from) == isInRack(m.to) || s.now >= resumeTime {
			return false
		}
		s.scheduleEvent(resumeTime-s.now, nil, func() { s.transmitMessage(m, false) })
		return true
	}
}

func TestRackThatReturnsIsNotSlow(t *testing.T) {
	for _, maxBackoff := range []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
		runSlowNodeTest(t, nil, func(s *slowNodeTest) {
			s.holdRackTraffic(3*time.Second, maxBackoff)
			s.measureLongestWait(10 * time.Second)
			if count := s.eventCounts["node slow"]; count > 0 {
				t.Errorf("%d verdicts with maxBackoff=%s, expected none", count, maxBackoff)
			}
			delayNode(s.nodes[0], slowTestDelay)
			s.measureLongestWait(2 * time.Second)
			s.requireSlowNodes("a")
		})
	}
}
