package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestFindCommonVersionReturnsTheVersionOfTheFork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// extendHistory adds up to 9 versions. The first has a new leadership if isFork holds.
	extendHistory := func(leaderships []*protocol.Leadership, version uint64, isFork bool) ([]*protocol.Leadership, uint64) {
		for step := range random.IntN(10) {
			if version++; step == 0 && isFork || random.IntN(3) == 0 {
				leaderships = append(slices.Clip(leaderships), &protocol.Leadership{Id: random.Uint64(), FirstVersion: version})
			}
		}
		return leaderships, version
	}
	for range 5000 {
		common, expected := extendHistory([]*protocol.Leadership{{Id: 1, FirstVersion: 1}}, 1, false)
		earlier, earlierVersion := extendHistory(common, expected, false)
		later, laterVersion := extendHistory(common, expected, true)
		if actual := FindCommonVersion(earlier, earlierVersion, later, laterVersion); actual != expected {
			t.Fatalf("%v at %d and %v at %d have the common version %d, expected %d", earlier, earlierVersion, later, laterVersion, actual, expected)
		}
	}
}
