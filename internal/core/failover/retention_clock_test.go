package failover

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestShortLeadershipCommitsMostOfItsTime(t *testing.T) {
	const step = 10 * time.Millisecond
	index := &protocol.Index{Settings: &protocol.IndexSettings{RetentionNs: int64(90 * 24 * time.Hour)}}
	state := &cluster.State{RetentionClock: time.Hour, Indices: map[string]*protocol.Index{"scans": index}}
	clock, tickCount := newRetentionClock(&clusterView{state: state}), 0
	for elapsed := step; elapsed <= time.Hour; elapsed += step {
		clock.addElapsedTime(step)
		for _, change := range clock.collectTick() {
			state.RetentionClock = time.Duration(change.GetAdvanceRetentionClockNs())
			tickCount++
		}
		if uncommitted := time.Hour + elapsed - state.RetentionClock; uncommitted > max(100*time.Millisecond, elapsed/16) {
			t.Fatalf("uncommitted=%v after a leadership of %v, expected at most a sixteenth of it or 100ms", uncommitted, elapsed)
		}
	}
	if tickCount > 200 {
		t.Errorf("tickCount=%d in the first hour, expected at most 200", tickCount)
	}
}

func TestClockRunsOnlyWhileANodeRequestsTicks(t *testing.T) {
	const step, interval = 10 * time.Millisecond, 30 * time.Second
	view := &clusterView{state: &cluster.State{}}
	clock, tickCount := newRetentionClock(view), 0
	for ; view.now < time.Hour; view.now += step {
		if view.now%interval == 0 && view.now >= 10*time.Minute && view.now <= 20*time.Minute {
			clock.handleTickRequest(interval)
		}
		clock.addElapsedTime(step)
		for _, change := range clock.collectTick() {
			view.state.RetentionClock = time.Duration(change.GetAdvanceRetentionClockNs())
			tickCount++
		}
	}
	if committed := view.state.RetentionClock; committed < 10*time.Minute || committed > 12*time.Minute || tickCount > 24 {
		t.Errorf("RetentionClock=%v after %d ticks, expected 10 to 12 minutes after at most 24", committed, tickCount)
	}
}
