package fields

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestNumbersKeepTheirOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		integers, floats := rapid.SliceOfN(rapid.Int64(), 2, 2).Draw(t, "integers"), rapid.SliceOfN(rapid.Float64(), 2, 2).Draw(t, "floats")
		if left := AppendInteger(nil, integers[0]); bytes.Compare(left, AppendInteger(nil, integers[1])) != cmp.Compare(integers[0], integers[1]) || DecodeInteger(left) != integers[0] {
			t.Fatalf("the encoding changes the order or a value of %v", integers)
		}
		left, order := AppendFloat(nil, floats[0]), cmp.Compare(floats[0], floats[1])
		if order != 0 && bytes.Compare(left, AppendFloat(nil, floats[1])) != order || DecodeFloat(left) != floats[0] {
			t.Fatalf("the encoding changes the order or a value of %v", floats)
		}
	})
}

func TestKeysHaveTheOrderOfTheirComponents(t *testing.T) {
	tuples := rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xfe, 0xff}), 0, 3), 2, 2)
	rapid.Check(t, func(t *rapid.T) {
		left, right, isDescending := tuples.Draw(t, "left"), tuples.Draw(t, "right"), rapid.Bool().Draw(t, "is descending")
		encodeTuple := func(tuple [][]byte) []byte {
			return AppendComponent(AppendComponent(nil, tuple[0], isDescending), tuple[1], isDescending)
		}
		expected, key := slices.CompareFunc(left, right, bytes.Compare), encodeTuple(left)
		if isDescending {
			expected = -expected
		}
		if actual := bytes.Compare(key, encodeTuple(right)); actual != expected {
			t.Fatalf("the keys compare as %d, expected %d", actual, expected)
		}
		first, remainder := CutComponent(key, isDescending)
		if second, remainder := CutComponent(remainder, isDescending); !bytes.Equal(first, left[0]) || !bytes.Equal(second, left[1]) || len(remainder) > 0 {
			t.Fatalf("key %x has the components %x and %x", key, first, second)
		}
	})
}
