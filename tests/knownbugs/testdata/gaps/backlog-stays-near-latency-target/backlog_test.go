package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBacklogDrainsJustAboveTheTarget(t *testing.T) { checkBacklogDrains(t, 45*step) }

func TestBacklogDrainsFarBelowTheTarget(t *testing.T) { checkBacklogDrains(t, 3*step) }

// checkBacklogDrains stalls the server for 1 s at 89% of its capacity. The spare capacity covers that backlog in 9 s.
func checkBacklogDrains(t *testing.T, delay time.Duration) {
	m, random := newClusterModel(newSingles(ClassWrite, 2500, 0), newDepotBatches(41, 0)), rand.New(rand.NewPCG(1, 2))
	m.delay, m.operationTime = delay, 6*time.Second/clusterCapacity
	m.getJitter = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(15*step)) }
	m.runPhase(time.Second)
	m.idleTime = m.now + time.Second
	m.runPhase(49 * time.Second)
	m.runPhase(10 * time.Second)
	singles, batches := m.getResult(0), m.getResult(1)
	t.Logf("singles=%+v, batches=%+v", singles, batches)
	if singles.refusedCount+batches.refusedCount > 0 || max(singles.p99, batches.p99) > time.Second {
		t.Error("a backlog remains, expected no refusal and a p99 within 1s")
	}
}
