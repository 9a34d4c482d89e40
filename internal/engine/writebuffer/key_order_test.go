package writebuffer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestSortAllEqualsAFreshSortForSelectionsOfAnyAge(t *testing.T) {
	buffer := Buffer{ChunkSizes: ChunkSizes{Min: 1 << 10, Max: 128 << 10}}
	var selections []Records
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		for range 1 + random.IntN(80) {
			buffer.Put(protocol.NewKey(fmt.Sprint(random.IntN(500)), fmt.Sprint(random.IntN(8))), nil, []byte{byte(round)})
		}
		selections = append(selections, buffer.SelectAll())
		selected := selections[max(0, round-random.IntN(4))]
		expected := Records{chunks: selected.chunks, addresses: slices.Clone(selected.addresses)}.SortAfter("")
		if actual := selected.SortAll(); !slices.Equal(actual.addresses, expected.addresses) {
			t.Fatalf("round %d: %d sorted records differ from the %d expected", round, actual.GetCount(), expected.GetCount())
		}
	}
}
