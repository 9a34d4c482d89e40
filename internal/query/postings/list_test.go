package postings

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestSortOrdersAnyKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list List
		var expected, actual []string
		addKey := func(id ID, suffix string) {
			key := append(id.AppendPrefix(nil), suffix...)
			list.Add(key, key)
			expected = append(expected, string(key))
		}
		for _, parts := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "a", "\xff", "a long common part"}), 0, 5), rapid.IntRange(0, 300).Draw(t, "count"), 400).Draw(t, "keys") {
			addKey(ID(len(parts)%2), strings.Join(parts, ""))
		}
		for size := range 2 * maxRadixDepth { // Each byte separates only one of these.
			addKey(2, strings.Repeat("b", size)+"c")
		}
		list.Sort()
		for i := range list.GetCount() {
			_, value := list.GetPosting(i)
			actual = append(actual, string(value))
		}
		if slices.Sort(expected); !slices.Equal(actual, expected) {
			t.Fatalf("the order is %q, expected %q", actual, expected)
		}
	})
}
