package controller

import (
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func TestSkewedClockIsDetectedAndReported(t *testing.T) {
	g := startGroup(t, 1)
	reporter := g.startRegisteredNode()
	var skew atomic.Int64
	skew.Store(int64(-24 * time.Hour))
	startSkewedProcess := func(name string, idFlag uint64) *testNode {
		options := g.buildNodeOptions()
		options.Node.Name, options.Node.Id = name, options.Node.Id|idFlag
		options.GetHealth = func() *protocol.NodeHealth { return &protocol.NodeHealth{} }
		options.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		process := startNode(t, options)
		process.waitForRegistration()
		if !process.IsClockSkewed() {
			t.Errorf("%s has a state, but has not noticed that its clock is a day behind", name)
		}
		return process
	}
	node, gateway := startSkewedProcess("a", 0), startSkewedProcess("b", protocol.GatewayIDFlag)
	testutil.WaitUntil(t, "the status reports both clocks as a day behind", func() bool {
		skews := reporter.getStatus().ClockSkewsMs
		isDayBehind := func(process string) bool {
			return (time.Duration(skews[process]) * time.Millisecond).Round(time.Hour) == -24*time.Hour
		}
		return len(skews) == 2 && isDayBehind("node a") && isDayBehind("gateway b")
	})

	skew.Store(int64(time.Minute))
	testutil.WaitUntil(t, "the status reports no clock", func() bool { return len(reporter.getStatus().ClockSkewsMs) == 0 })
	if node.IsClockSkewed() || gateway.IsClockSkewed() || reporter.IsClockSkewed() {
		t.Error("a clock within one minute of the leader's counts as skewed")
	}

	g.stopControllers(0)
	skew.Store(int64(time.Hour))
	if !node.IsClockSkewed() {
		t.Error("a jump of the clock is not noticed without a leader")
	}
}
