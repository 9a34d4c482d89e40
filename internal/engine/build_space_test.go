package engine

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
)

// buildFixture has one copy whose postings for "order" take about postingSize bytes.
type buildFixture struct {
	*testEngine
	disk   *finiteDisk
	source definitionSource
	space  diskspace.Allocator
	// These describe the allocator's measurements.
	measurementCount, fullCount atomic.Int64
}

const buildWatermark, postingSize = 1 << 20, 1_500_000

func newBuildFixture(t *testing.T) *buildFixture {
	f, m, random := &buildFixture{disk: newFiniteDisk(t, vfs.NewMem())}, newModel(nil), rand.New(rand.NewPCG(1, 0))
	f.source.setEntries(t)
	measureUsage := newAllocator(f.disk, func() int64 { return buildWatermark }).MeasureUsage
	f.space.MeasureUsage = func() diskspace.Usage {
		usage := measureUsage()
		if f.measurementCount.Add(1); usage.IsFull() {
			f.fullCount.Add(1)
		}
		return usage
	}
	f.testEngine = openTestEngine(t, f.disk, 0, setShortRetry, f.source.configureEngine, func(options *Options) { options.Space = &f.space })
	f.CreateCopy(testShard, 1)
	for i := range 40_000 {
		f.Apply(1, m.appendWrite(protocol.NewKey("", fmt.Sprint(i)), fmt.Appendf(nil, `{"order":"%x%x","time":%d}`, random.Uint64(), random.Uint64(), i%2)))
	}
	f.forceMerge(t, 1, m)
	f.waitUntilIdle(t)
	return f
}

func (f *buildFixture) changeDefinitions(t *testing.T, entries ...string) {
	f.source.setEntries(t, entries...)
	f.SignalDefinitions()
}

// waitForRetries returns once a build that cannot finish has had many attempts.
func (f *buildFixture) waitForRetries(t *testing.T, check func()) {
	t.Helper()
	endCount := f.measurementCount.Load() + 150
	waitUntil(t, "the build has measured the disk repeatedly", func() bool {
		check()
		return f.measurementCount.Load() >= endCount
	})
}

func TestBuildThatDoesNotFitWaitsAboveTheWatermark(t *testing.T) {
	f := newBuildFixture(t)
	f.disk.setFreeSize(buildWatermark + postingSize/2)
	initialSize := f.disk.getCounters().writtenSize
	f.changeDefinitions(t, "order")
	f.waitForRetries(t, func() {})
	if size := f.disk.getCounters().writtenSize - initialSize; f.fullCount.Load() > 0 || size > postingSize {
		t.Errorf("fullCount=%d and writtenSize=%d, expected no measurement below the watermark, and no repeated attempt", f.fullCount.Load(), size)
	}
	f.disk.setFreeSize(2*buildWatermark + 3*postingSize)
	f.waitForPostings(t, 1)
}

func TestSmallerDefinitionIsBuiltAfterOneThatDidNotFit(t *testing.T) {
	f := newBuildFixture(t)
	f.disk.setFreeSize(buildWatermark*3/2 + postingSize*2/3)
	f.changeDefinitions(t, "order")
	f.waitForRetries(t, func() {})
	f.changeDefinitions(t, "time")
	f.waitForPostings(t, 1)
}

func TestBuildLeavesTheSpaceOfAnIncomingCopy(t *testing.T) {
	const copySize = 4 * postingSize
	f := newBuildFixture(t)
	f.disk.setFreeSize(buildWatermark*3/2 + copySize + postingSize/4)
	incoming, err := f.space.AllocateCopy(2, copySize, 0)
	requireNoError(t, err)
	f.changeDefinitions(t, "order")
	f.waitForRetries(t, func() {
		if _, unindexedSize := f.GetUnindexedSize(1); unindexedSize == 0 {
			t.Fatal("the build has finished in the space of the copy")
		}
	})
	incoming.Release()
	f.waitForPostings(t, 1)
}

func TestPostingsAreRemovedNearTheWatermark(t *testing.T) {
	f := newBuildFixture(t)
	f.changeDefinitions(t, "order", "time")
	f.waitForPostings(t, 1)
	f.waitUntilIdle(t)
	f.disk.setFreeSize(buildWatermark * 9 / 10)
	f.changeDefinitions(t, "time")
	waitUntil(t, "one definition is left", func() bool { return len(f.getPostings(t)[0].Summaries) == 1 })
}
