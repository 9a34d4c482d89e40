package transfer

import (
	"fmt"
	"testing"
)

func TestDivideCursorsKeepsThePositionOfEveryShard(t *testing.T) {
	cursors := map[string]string{"0-31": "a", "40-50": "b"}
	names, isValid := divideCursors(cursors, shardRange{10, 45}, 70)
	if actual, expected := fmt.Sprint(names, cursors), "[10-31 32-39 40-45] map[0-9:a 10-31:a 40-45:b 46-50:b]"; !isValid || actual != expected {
		t.Errorf("isValid=%t with %s, expected %s", isValid, actual, expected)
	}
	for _, name := range []string{"5-10", "60-70", "x", "9-8", "-1"} {
		if _, isValid := divideCursors(map[string]string{"0-7": "a", name: "b"}, shardRange{0, 69}, 70); isValid {
			t.Errorf("the range %q is accepted beside 0-7 in 70 shards", name)
		}
	}
}
