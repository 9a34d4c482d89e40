package election

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// modelGroup runs the monitors of all members. Each delay applies to the round trips of its member.
type modelGroup struct {
	t                      *testing.T
	now                    time.Duration
	ids                    []string
	monitors               []*SlownessMonitor
	writeDurations, delays []time.Duration
	// cpuTimes are per SampleInterval.
	cpuTimes     []time.Duration
	lastIndices  []uint64
	stoppedIndex int
}

func newModelGroup(t *testing.T, count int) *modelGroup {
	g := &modelGroup{t: t, writeDurations: slices.Repeat([]time.Duration{2 * ms}, count), delays: make([]time.Duration, count), lastIndices: make([]uint64, count), stoppedIndex: -1}
	g.cpuTimes = make([]time.Duration, count)
	for index := range count {
		g.ids, g.monitors = append(g.ids, fmt.Sprint(index)), append(g.monitors, NewSlownessMonitor(electionTimeout))
	}
	g.requireSlow(5*time.Second, "")
	return g
}

func (g *modelGroup) runStep() (slowIDs string) {
	g.now += SampleInterval
	for index, monitor := range g.monitors {
		for peerIndex, peer := range g.monitors {
			report := peer.GetReport()
			report.LastIndex = g.lastIndices[peerIndex]
			if peerIndex == g.stoppedIndex {
				monitor.RecordFailedPing(g.ids[peerIndex])
			} else if peerIndex != index {
				monitor.RecordPing(g.ids[peerIndex], ms+g.delays[index]+g.delays[peerIndex], report)
			}
		}
		monitor.RecordCPUTime(g.cpuTimes[index])
		if monitor.Tick(g.now, g.writeDurations[index], g.ids); monitor.GetEvidence() != "" {
			slowIDs += g.ids[index]
		}
	}
	return slowIDs
}

// requireSlow checks that exactly the members in expectedIDs are slow throughout duration.
func (g *modelGroup) requireSlow(duration time.Duration, expectedIDs string) {
	g.t.Helper()
	for end := g.now + duration; g.now < end; {
		if actual := g.runStep(); actual != expectedIDs {
			g.t.Fatalf("members %q are slow at %s, expected %q", actual, g.now, expectedIDs)
		}
	}
}

func (g *modelGroup) runUntilSlow(timeout time.Duration, expectedIDs string) {
	g.t.Helper()
	for end := g.now + timeout; g.runStep() != expectedIDs; {
		if g.now >= end {
			g.t.Fatalf("timeout after %s waiting until members %q are slow", timeout, expectedIDs)
		}
	}
}

func TestSlowDiskOrNetworkGetsAVerdict(t *testing.T) {
	for _, count := range []int{3, 5} {
		g := newModelGroup(t, count)
		g.writeDurations[0] = 400 * ms
		g.runUntilSlow(1200*ms, "0")
		g.requireSlow(time.Minute, "0")
		if evidence := g.monitors[0].GetEvidence(); !strings.Contains(evidence, "log writes took at least 300 ms, against 2 ms") {
			t.Errorf("evidence=%q does not name the disk", evidence)
		}
		g.writeDurations[0] = 2 * ms
		g.requireSlow(minBackoff-SampleInterval, "0")
		g.requireSlow(time.Second, "")

		g.delays[1] = 30 * ms
		g.runUntilSlow(2600*ms, "1")
		g.requireSlow(time.Minute, "1")
	}
}

func TestLossyLinkGetsAVerdict(t *testing.T) {
	g := newModelGroup(t, 5)
	for range 3 {
		g.delays[0] = 205 * ms // One retransmission in ten pings.
		g.runStep()
		g.delays[0] = 0
		for range 9 {
			g.runStep()
		}
	}
	g.requireSlow(time.Second, "0")
}

func TestStallsAndOutagesGetNoVerdict(t *testing.T) {
	g := newModelGroup(t, 5)
	g.writeDurations[0], g.delays[1] = time.Second, time.Second
	g.requireSlow(SampleInterval, "")
	g.delays[1] = 40 * ms // A busy moment.
	g.requireSlow(5*SampleInterval, "")
	g.writeDurations[0], g.delays[1], g.stoppedIndex = 2*ms, 0, 2
	g.requireSlow(10*time.Second, "")
	g.stoppedIndex = -1
	g.requireSlow(10*time.Second, "")
}

// The CPU times are those of a leader of 1,000 nodes, whose round trips took 20 ms after a rack had returned.
func TestOwnWorkGetsNoVerdict(t *testing.T) {
	for _, work := range []struct{ duration, cpuTime, delay time.Duration }{
		{1200 * ms, 130 * ms, 70 * ms},        // A failover.
		{10 * time.Second, 120 * ms, 40 * ms}, // A rack's return.
		{time.Minute, 300 * ms, 100 * ms},     // A storm of connections.
	} {
		g := newModelGroup(t, 5)
		g.cpuTimes[0] = 50 * ms
		g.requireSlow(5*time.Second, "")
		g.cpuTimes[0], g.delays[0] = work.cpuTime, work.delay
		g.requireSlow(work.duration, "")
		g.cpuTimes[0], g.delays[0] = 50*ms, 0
		g.requireSlow(5*time.Second, "")

		// The earlier work does not hide a slow network.
		g.delays[0] = 100 * ms
		g.runUntilSlow(1500*ms, "0")
	}
}

func TestEquallySlowMembersGetNoVerdict(t *testing.T) {
	g := newModelGroup(t, 5)
	for _, latency := range []time.Duration{1800 * ms, 2 * ms} {
		// Each member notices the change at its own next probe.
		g.writeDurations[0] = latency
		g.requireSlow(500*ms, "")
		for index := range g.monitors {
			g.writeDurations[index], g.delays[index] = latency, latency/20
		}
		g.requireSlow(time.Minute, "")
	}
}

func TestSlownessThatFollowsTheLeaderStopsMovingIt(t *testing.T) {
	g, leaderIndex, handoverCount := newModelGroup(t, 5), 0, 0
	for end := g.now + time.Hour; g.now < end; {
		clear(g.delays)
		g.delays[leaderIndex] = 50 * ms
		g.runStep()
		if leader := g.monitors[leaderIndex]; leader.GetEvidence() != "" {
			leaderIndex, handoverCount = slices.Index(g.ids, leader.ChooseSuccessor()), handoverCount+1
		}
	}
	if handoverCount > 40 {
		t.Fatalf("handoverCount=%d in an hour, expected at most 40", handoverCount)
	}
}

func TestSuccessorIsFastAndHasTheLongestLog(t *testing.T) {
	g := newModelGroup(t, 5)
	g.writeDurations, g.lastIndices = []time.Duration{time.Second, time.Second, ms, 3 * ms, 2 * ms}, []uint64{9, 9, 8, 9, 9}
	g.runUntilSlow(2*time.Second, "01")
	g.runStep()
	if successor := g.monitors[0].ChooseSuccessor(); successor != "4" {
		t.Fatalf("successor=%q, expected 4", successor)
	}
}

func TestSlowMemberYieldsUntilNobodyElseWins(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.SetSlow(true)
	p.RecordClosedConnection(0)
	requireGrant(t, p, ms, "m", false)
	requireGrant(t, p, ms, "x", true)
	p.RecordEvidence(yieldFactor * electionTimeout)
	requireGrant(t, p, yieldFactor*electionTimeout, "m", true)
}

func TestSlowDiskHasASuccessorWhileAllOthersAreInTheirBackoff(t *testing.T) {
	g := newModelGroup(t, 3)
	for index, expectedIDs := range []string{"0", "01", "012"} {
		g.writeDurations = []time.Duration{2 * ms, 2 * ms, 2 * ms}
		g.writeDurations[index] = time.Second
		g.runUntilSlow(1200*ms, expectedIDs)
	}
	g.requireSlow(fallbackDelay, "012")
	for index, expected := range []string{"", "", "0"} {
		if successor := g.monitors[index].ChooseSuccessor(); successor != expected {
			t.Errorf("member %d has successor=%q, expected %q", index, successor, expected)
		}
	}
}

func TestElectionDurationCoversOnlyTheNeededDisks(t *testing.T) {
	g := newModelGroup(t, 3)
	g.monitors[1].RecordSustainedDiskLatency(time.Second)
	requireDuration := func(index int, expected time.Duration) {
		t.Helper()
		g.runStep()
		if actual := g.monitors[index].GetElectionDuration(); actual != expected {
			t.Errorf("member %d has an election duration of %s, expected %s", index, actual, expected)
		}
	}
	requireDuration(0, 0)
	requireDuration(1, writesPerElection*time.Second)
	g.stoppedIndex = 2
	requireDuration(0, writesPerElection*time.Second)
}

func TestSupporterYieldsWhileTheVotesAreStored(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.SetElectionDuration(time.Second)
	p.RecordClosedConnection(0)
	requireGrant(t, p, 0, "x", true)
	p.RecordEvidence(time.Second - ms)
	requireGrant(t, p, time.Second-ms, "m", false)
	requireGrant(t, p, time.Second, "m", true)
}

func TestRepeatedPreVotesDoNotExtendTheYield(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.SetElectionDuration(time.Second)
	p.RecordClosedConnection(0)
	for now := time.Duration(0); now < 8*time.Second; now += 100 * ms {
		requireGrant(t, p, now, "x", true)
		if expected := now%(yieldFactor*time.Second) < time.Second; p.IsYielding(now) != expected {
			t.Fatalf("IsYielding(%s)=%t, expected %t", now, !expected, expected)
		}
	}
	p.RecordContact(8 * time.Second)
	p.RecordElection(8 * time.Second)
	if !p.IsYielding(8 * time.Second) {
		t.Error("the member does not yield after a request for its vote")
	}
}
