package flowcontrol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// runBacklog keeps the bulk window full for 60 periods if hasBacklog is set. Two in 100 live requests take
// getTailLatency of the window in units, and the others 1 ms. It returns the window's range in the last 20 periods.
func runBacklog(credits *Credits, now *time.Duration, hasBacklog bool, getTailLatency func(unitCount int) time.Duration) (minUnits, maxUnits int) {
	minUnits = unitsPerWindow
	for period := range 60 {
		var held Credit
		unitCount := 0
		if hasBacklog {
			unitCount = credits.bulk.limit / credits.unitSize
			credits.Acquire(*now, &held, 1, credits.bulk.limit, true)
		}
		for i := 0; i < 100 && getTailLatency != nil; i++ {
			latency := time.Millisecond
			if i%50 == 0 {
				latency = getTailLatency(unitCount)
			}
			credits.ObserveLiveLatency(latency)
		}
		held.Release()
		*now += updateInterval
		credits.Tick(*now)
		if period >= 40 {
			minUnits, maxUnits = min(minUnits, credits.bulk.limit/credits.unitSize), max(maxUnits, credits.bulk.limit/credits.unitSize)
		}
	}
	return minUnits, maxUnits
}

func TestBulkWindowUsesTheToleranceOfTheLiveP99(t *testing.T) {
	const delayPerUnit = 200 * time.Microsecond
	for _, idleP99 := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 60 * time.Millisecond} {
		for _, hasIdleStart := range []bool{true, false} {
			credits, now := NewCredits(100*unitsPerWindow), time.Duration(0)
			getTailLatency := func(unitCount int) time.Duration { return idleP99 + time.Duration(unitCount)*delayPerUnit }
			if hasIdleStart {
				runBacklog(credits, &now, false, getTailLatency)
			}
			minUnits, maxUnits := runBacklog(credits, &now, true, getTailLatency)
			if allowedUnits := int(max(idleP99, 20*time.Millisecond) / delayPerUnit); minUnits < allowedUnits/4 || maxUnits > allowedUnits {
				t.Errorf("idleP99=%s, hasIdleStart=%t: the window has %d to %d units, expected %d to %d",
					idleP99, hasIdleStart, minUnits, maxUnits, allowedUnits/4, allowedUnits)
			}
		}
	}
}

func TestBulkWindowFollowsChangesOfTheLoad(t *testing.T) {
	credits, now := NewCredits(100*unitsPerWindow), time.Duration(0)
	getConstant := func(latency time.Duration) func(int) time.Duration {
		return func(int) time.Duration { return latency }
	}
	for _, phase := range []struct {
		name           string
		getTailLatency func(int) time.Duration
		hasBacklog     bool
		expectedUnits  int
	}{
		{"no backlog", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"backlog that triples a low p99", getConstant(6 * time.Millisecond), true, unitsPerWindow},
		{"backlog ends", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"no live requests", nil, true, unitsPerWindow},
		{"backlog ends again", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"slowdown without a backlog", getConstant(30 * time.Millisecond), false, initialBulkUnits},
		{"harmless backlog after it", getConstant(30 * time.Millisecond), true, unitsPerWindow},
	} {
		runBacklog(credits, &now, phase.hasBacklog, phase.getTailLatency)
		if minUnits, maxUnits := runBacklog(credits, &now, phase.hasBacklog, phase.getTailLatency); minUnits != phase.expectedUnits || maxUnits != minUnits {
			t.Fatalf("%s: the window has %d to %d units, expected %d", phase.name, minUnits, maxUnits, phase.expectedUnits)
		}
	}
}

func TestSlowStartDoesNotBecomeTheReference(t *testing.T) {
	credits, now, callCount := NewCredits(100*unitsPerWindow), time.Duration(0), 0
	_, maxUnits := runBacklog(credits, &now, true, func(unitCount int) time.Duration {
		if callCount++; callCount <= 6 { // The first three periods.
			return time.Second
		}
		return time.Duration(unitCount) * time.Millisecond
	})
	if maxUnits > 20 {
		t.Errorf("the window reached %d units of 1 ms each, expected at most 20", maxUnits)
	}
}

func TestQueuedCreditsAreGrantedByShard(t *testing.T) {
	const unitSize = 100
	credits := NewCredits(unitSize * unitsPerWindow)
	var blocking Credit
	credits.Acquire(0, &blocking, 1, unitSize*unitsPerWindow, true)
	queued := make([]Credit, 8)
	for index, shard := range []protocol.ShardID{1, 2, 1, 3, 1, 2, 3, 4} {
		queued[index].Owner = index
		credits.Acquire(0, &queued[index], shard, unitSize/2, true)
	}
	queued[3].Release()
	queued[7].Release()
	blocking.Release()
	// This retry is older than every queued call.
	blocking.Owner = -1
	credits.Acquire(0, &blocking, 2, 1, true)

	var order []int
	for credit := credits.GrantNext(0); credit != nil; credit = credits.GrantNext(0) {
		order = append(order, credit.Owner.(int))
	}
	// Call 4 starts a new group, because calls 0 and 2 have a unit. A busy shard therefore cannot starve the others.
	if expected := []int{-1, 0, 2, 1, 5, 6, 4}; !slices.Equal(order, expected) || len(credits.bulk.openGroups) > 0 {
		t.Errorf("the order of grants is %v with %d open groups, expected %v and none", order, len(credits.bulk.openGroups), expected)
	}
}

// runSenders gives each sender a backlog for periodCount periods. The p99 is idleP99, plus up to noise, plus a delay for
// each unit of all windows. It returns the means of that delay and of each window in the last 100 periods.
func runSenders(senders []*Credits, now *time.Duration, periodCount int, idleP99, noise time.Duration) (meanDelay time.Duration, meanUnits []int) {
	const delayPerUnit, measuredCount = 100 * time.Microsecond, 100
	random, meanUnits := rand.New(rand.NewPCG(1, 2)), make([]int, len(senders))
	for period := range periodCount {
		delay := time.Duration(0)
		for _, sender := range senders {
			delay += time.Duration(sender.bulk.limit/sender.unitSize) * delayPerUnit
		}
		*now += updateInterval
		for index, sender := range senders {
			var held Credit
			sender.Acquire(*now, &held, 1, sender.bulk.limit, true)
			latency := idleP99 + delay + time.Duration(random.Float64()*float64(noise))
			for range minSampleCount {
				sender.ObserveLiveLatency(latency)
			}
			held.Release()
			if sender.Tick(*now); period >= periodCount-measuredCount {
				meanUnits[index] += sender.bulk.limit
			}
		}
		if period >= periodCount-measuredCount {
			meanDelay += delay / measuredCount
		}
	}
	for index, sender := range senders {
		meanUnits[index] /= measuredCount * sender.unitSize
	}
	return meanDelay, meanUnits
}

func TestBacklogsShareTheToleranceAndFollowASlowdown(t *testing.T) {
	for _, senderCount := range []int{1, 3, 20} {
		for _, noise := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond} {
			senders, now := make([]*Credits, senderCount), time.Duration(0)
			for index := range senders {
				senders[index] = NewCredits(100 * unitsPerWindow)
				// The senders start with different references.
				runSenders(senders[index:index+1], &now, calibrationCount, time.Duration(1+index%5)*time.Millisecond, 0)
			}
			for _, idleP99 := range []time.Duration{3 * time.Millisecond, 25 * time.Millisecond, 60 * time.Millisecond} {
				delay, units := runSenders(senders, &now, 6000, idleP99, noise)
				if tolerance := max(idleP99, minTolerance); delay > tolerance || senderCount <= 3 && slices.Min(units) < 4 {
					t.Errorf("senderCount=%d, noise=%s, idleP99=%s: after ten minutes windows of %v units add %s, expected at most %s and no starved sender",
						senderCount, noise, idleP99, units, delay, tolerance)
				}
			}
		}
	}
}

func TestBacklogsReturnToTheToleranceAfterASlowdown(t *testing.T) {
	const noise = 5 * time.Millisecond
	for _, senderCount := range []int{1, 3, 20} {
		// At 18 ms only some senders follow the slowdown at first.
		for _, slowP99 := range []time.Duration{18 * time.Millisecond, 60 * time.Millisecond} {
			senders, now := make([]*Credits, senderCount), time.Duration(0)
			for index := range senders {
				senders[index] = NewCredits(100 * unitsPerWindow)
				runSenders(senders[index:index+1], &now, calibrationCount, time.Duration(1+index%5)*time.Millisecond, 0)
			}
			for _, idleP99 := range []time.Duration{3 * time.Millisecond, slowP99, 3 * time.Millisecond} {
				if delay, _ := runSenders(senders, &now, 6000, idleP99, noise); delay > max(idleP99, minTolerance) {
					t.Errorf("senderCount=%d, slowP99=%s: the windows add %s to idleP99=%s, expected at most %s", senderCount, slowP99, delay, idleP99, max(idleP99, minTolerance))
				}
			}
		}
	}
}

func TestNoisyLatencyDoesNotStarveABacklog(t *testing.T) {
	const minP99, noise, expectedUnits = 20 * time.Millisecond, 80 * time.Millisecond, 100
	credits, now := NewCredits(100*unitsPerWindow), time.Duration(0)
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		latency := minP99 + time.Duration(random.Float64()*float64(noise))
		for range minSampleCount {
			credits.ObserveLiveLatency(latency)
		}
		now += updateInterval
		credits.Tick(now)
	}
	if _, units := runSenders([]*Credits{credits}, &now, 600, minP99, noise); units[0] < expectedUnits {
		t.Errorf("the window has %d units at a p99 of %s to %s, expected at least %d", units[0], minP99, minP99+noise, expectedUnits)
	}
}
