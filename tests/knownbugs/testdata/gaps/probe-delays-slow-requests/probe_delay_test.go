package flowcontrol

import (
	"testing"
	"time"
)

func TestProbeWithManyAttemptsInFlight(t *testing.T) { checkProbeDelay(t, 6000) }

func TestProbeWithFewAttemptsInFlight(t *testing.T) { checkProbeDelay(t, 1500) }

// checkProbeDelay raises the latency to 100 ms on a third of the shards, and to 200 ms on the others. Nothing is saturated.
func checkProbeDelay(t *testing.T, rate int) {
	near, far := newSingles(ClassWrite, rate/2, 0), newSingles(ClassWrite, rate, 0)
	near.shardCount, far.firstShard, far.shardCount = 125, 125, 250
	m := newClusterModel(near, far)
	m.runPhase(time.Second)
	for i, group := range m.groups {
		group.delay = time.Duration(1+i/len(m.senders)) * 100 * step
	}
	m.runPhase(8 * time.Second)
	result := m.getResult(1)
	if t.Logf("result=%+v", result); result.refusedCount > 0 || result.p99 > 300*step {
		t.Error("expected no refusal and a p99 within 300ms")
	}
}
