package linkmonitor

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

const (
	peer         = 2
	tickInterval = 10 * time.Millisecond
)

// fixture records a Monitor's effects. Its times are relative to the last request.
type fixture struct {
	*Monitor
	// Effects is nil, since a suspicion needs only the methods below.
	Effects
	now, requestTime       time.Duration
	isHandshakeQueued      bool
	pingTimes, reportTimes []time.Duration
}

func newFixture() *fixture {
	f := &fixture{}
	f.Monitor = NewMonitor(1, failureTimeout, f)
	f.ApplyState(clustertest.BuildCluster(3, 3))
	return f
}

func (f *fixture) SendPing(protocol.NodeID, time.Duration) {
	f.pingTimes = append(f.pingTimes, f.now-f.requestTime)
}

func (f *fixture) IsHandshakeQueued(protocol.NodeID) bool { return f.isHandshakeQueued }

func (f *fixture) SendToController(message *protocol.NodeMessage) {
	f.reportTimes = append(f.reportTimes, time.Duration(message.Suspicions[0].SilenceMs)*time.Millisecond)
}

// sendRequest runs for duration after a request.
func (f *fixture) sendRequest(duration time.Duration) {
	f.requestTime, f.pingTimes, f.reportTimes = f.now, nil, nil
	f.RouteFrame(peer, true)
	f.runFor(duration)
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now += tickInterval
		f.SetTime(f.now)
		f.reportSuspicions()
	}
}

func (f *fixture) expectTimesMs(t *testing.T, expectedPings, expectedReports []time.Duration) {
	t.Helper()
	isEqual := func(actual, expected time.Duration) bool { return actual == expected*time.Millisecond }
	if !slices.EqualFunc(f.pingTimes, expectedPings, isEqual) || !slices.EqualFunc(f.reportTimes, expectedReports, isEqual) {
		t.Fatalf("pings at %v and reports at %v, expected %d and %d ms", f.pingTimes, f.reportTimes, expectedPings, expectedReports)
	}
}

func TestUnreportedLatencyNeedsTicks(t *testing.T) {
	f := newFixture()
	if f.HasTimers() {
		t.Fatal("HasTimers=true for an idle Monitor, expected false")
	}
	if f.ObserveLatency(peer, time.Millisecond); !f.HasTimers() {
		t.Fatal("HasTimers=false with an unreported latency, expected true")
	}
}

func TestSilentPeerIsPingedAndThenReportedRepeatedly(t *testing.T) {
	f := newFixture()
	f.sendRequest(90 * time.Millisecond)
	f.expectTimesMs(t, []time.Duration{20}, []time.Duration{40, 60, 80})
	f.runFor(time.Minute)
	if last := slices.Max(f.reportTimes); last >= 1200*time.Millisecond {
		t.Fatalf("the last report is after %s, expected none after two failure timeouts", last)
	}
}

func TestAnyFrameEndsTheSuspicion(t *testing.T) {
	f := newFixture()
	f.sendRequest(30 * time.Millisecond)
	f.HandleFrame(peer, 0, false)
	f.runFor(time.Second)
	f.expectTimesMs(t, []time.Duration{20}, nil)
}

func TestSlowLinkIsJudgedByItsOwnLatency(t *testing.T) {
	f := newFixture()
	for range 20 {
		f.sendRequest(60 * time.Millisecond)
		f.HandleFrame(peer, 0, true)
	}
	f.expectTimesMs(t, nil, nil)
	f.sendRequest(150 * time.Millisecond)
	f.expectTimesMs(t, []time.Duration{90}, []time.Duration{140})
}

func TestStalledObserverWaitsForThePongAgain(t *testing.T) {
	f := newFixture()
	f.sendRequest(20 * time.Millisecond)
	f.now += 90 * time.Millisecond
	f.runFor(30 * time.Millisecond)
	f.expectTimesMs(t, []time.Duration{20}, []time.Duration{140})
}

func TestPeerWithAQueuedHandshakeIsNotReported(t *testing.T) {
	f := newFixture()
	f.isHandshakeQueued = true
	f.sendRequest(time.Second)
	f.expectTimesMs(t, []time.Duration{20}, nil)
}

func TestNothingIsSentBeforeTheFirstState(t *testing.T) {
	f := newFixture()
	f.state = nil
	f.sendRequest(time.Second)
	f.expectTimesMs(t, nil, nil)
}
