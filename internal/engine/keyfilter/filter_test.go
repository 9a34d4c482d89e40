package keyfilter

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func generateHashes(random *rand.Rand, hashCount int) []uint64 {
	hashes := make([]uint64, hashCount)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	return hashes
}

func countContained(f *Filter, hashes []uint64) (containedCount int) {
	for _, hash := range hashes {
		if f.MayContain(hash) {
			containedCount++
		}
	}
	return containedCount
}

func TestGrowingFilterHasNoFalseNegatives(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 0)), NewBudget(8<<20).NewFilter()
	hashes := generateHashes(random, 1_000_000)
	for start := 0; start < len(hashes); start += 500 {
		f.AddHashes(hashes[start : start+500])
	}
	if count := countContained(f, hashes); count != len(hashes) {
		t.Fatalf("the filter contains %d of %d hashes", count, len(hashes))
	}
	if count := countContained(f, generateHashes(random, 100_000)); count > 2000 {
		t.Fatalf("%d false positives among 100000, expected at most 2000", count)
	}
}

// getFalsePositiveRate does not count as probes.
func getFalsePositiveRate(random *rand.Rand, f *Filter) float64 {
	const probeCount = 20_000
	defer f.probeCount.Add(-probeCount)
	return float64(countContained(f, generateHashes(random, probeCount))) / probeCount
}

// addRandomHashes adds hashCount hashes in small batches. It probes each first if isProbed is set.
func addRandomHashes(random *rand.Rand, f *Filter, hashCount int, isProbed bool) []uint64 {
	hashes := generateHashes(random, hashCount)
	for batch := range slices.Chunk(hashes, 500) {
		if isProbed {
			countContained(f, batch)
		}
		time.Sleep(time.Second)
		f.AddHashes(batch)
	}
	return hashes
}

func checkFilter(t *testing.T, random *rand.Rand, f *Filter, hashes []uint64, maxFalsePositiveRate float64) {
	t.Helper()
	if count := countContained(f, hashes); count != len(hashes) {
		t.Fatalf("the filter contains %d of %d hashes", count, len(hashes))
	}
	f.probeCount.Add(-int64(len(hashes)))
	rate := getFalsePositiveRate(random, f)
	if t.Logf("size=%d, false positive rate %.3f", f.size, rate); rate > maxFalsePositiveRate {
		t.Errorf("expected a false positive rate of at most %.2f", maxFalsePositiveRate)
	}
	usedSize := int64(0)
	for _, other := range f.budget.filters {
		for _, s := range other.segments {
			usedSize += s.getSize()
		}
	}
	if f.budget.availableSize < 0 || usedSize+f.budget.availableSize != f.budget.totalSize {
		t.Fatalf("usedSize=%d and availableSize=%d, expected a sum of %d", usedSize, f.budget.availableSize, f.budget.totalSize)
	}
}

const (
	testBudgetSize = 4 << 20
	// testCapacity fills testBudgetSize at bitsPerHash.
	testCapacity = 8 * testBudgetSize / bitsPerHash
)

func TestFalsePositivesRiseGraduallyBeyondTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, f := rand.New(rand.NewPCG(2, 0)), NewBudget(testBudgetSize).NewFilter()
		var hashes []uint64
		for _, maxFalsePositiveRate := range []float64{0.03, 0.25, 0.55, 0.75, 1} {
			hashes = append(hashes, addRandomHashes(random, f, testCapacity, false)[:10_000]...)
			checkFilter(t, random, f, hashes, maxFalsePositiveRate)
		}
		if !f.IsDiscarded() {
			t.Error("expected a saturated filter to be discarded")
		}
	})
}

func TestMemoryMovesToTheProbedFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, budget := rand.New(rand.NewPCG(3, 0)), NewBudget(testBudgetSize)
		previous, current, replica := budget.NewFilter(), budget.NewFilter(), budget.NewFilter()
		previousHashes := addRandomHashes(random, previous, testCapacity, true)
		currentHashes := addRandomHashes(random, current, testCapacity/4, true)
		checkFilter(t, random, current, currentHashes, 0.03)
		checkFilter(t, random, previous, previousHashes, 0.5)
		if current.BeginRebuild() != nil {
			t.Fatal("expected no rebuild of a filter that has enough memory")
		}

		currentSize := current.size
		replica.AddHashes(generateHashes(random, testCapacity))
		if current.size != currentSize {
			t.Errorf("a filter without probes reduced a probed one from %d to %d bytes", currentSize, current.size)
		}
	})
}

func TestRebuildMergesSegmentsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, f := rand.New(rand.NewPCG(5, 0)), NewBudget(testBudgetSize).NewFilter()
		hashes := addRandomHashes(random, f, 2*testCapacity, false)
		f = f.BeginRebuild()
		f.Reserve(int64(len(hashes)))
		f.AddHashes(hashes)
		f.EndRebuild()
		checkFilter(t, random, f, hashes, 0.07)
		if f.BeginRebuild() != nil {
			t.Error("expected no rebuild of a single segment that can get no more memory")
		}
	})
}

func TestRebuildRestoresAFoldedFilter(t *testing.T) {
	random, folded := rand.New(rand.NewPCG(4, 0)), NewBudget(testBudgetSize).NewFilter()
	hashes := generateHashes(random, 10_000)
	folded.AddHashes(hashes)
	folded.foldLargestSegment()
	folded.foldLargestSegment()
	checkFilter(t, random, folded, hashes, 0.3)
	rebuilt := folded.BeginRebuild()
	rebuilt.Reserve(int64(len(hashes)))
	for _, incomplete := range []*Filter{folded, rebuilt} {
		checkFilter(t, random, incomplete, hashes, 1)
	}
	rebuilt.AddHashes(hashes)
	rebuilt.EndRebuild()
	checkFilter(t, random, rebuilt, hashes, 0.01)
}
