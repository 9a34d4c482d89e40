package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// The other tests merge fewer runs at a time. Each run here overwrites a few keys of the others, too few for a cleaning.
func TestSmallRunsOfTheDefaultCountMergeIntoOne(t *testing.T) {
	const documentsPerRun, sharedKeyCount = 100, 40
	runCount := defaultTuning.SmallMergeRunCount
	e := openTestEngine(t, newTestDisk(), 0, func(options *Options) { options.SmallMergeRunCount = runCount })
	m, random := newModel(nil), rand.New(rand.NewPCG(1, 0))
	e.CreateCopy(testShard, 1)
	for flushCount := 1; flushCount < 2*runCount; flushCount++ {
		for i := range documentsPerRun {
			id := fmt.Sprint(flushCount, "-", i)
			if i%10 == 0 {
				id = fmt.Sprint(random.IntN(sharedKeyCount))
			}
			e.Apply(1, m.appendWrite(protocol.NewKey(fmt.Sprint(i%4), id), generateSource(random, 100)))
		}
		e.flushThrough(t, 1, m.getSeqNo())
		e.waitUntilIdle(t)
		expectedCount := 1 + (flushCount-1)%(runCount-1)
		testutil.WaitUntil(t, fmt.Sprintf("%d flushes leave %d runs", flushCount, expectedCount), func() bool { return len(e.getRuns(t, 1)) == expectedCount })
		m.checkContents(t, e, 1)
	}
}
