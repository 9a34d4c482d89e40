package node

import "testing"

func TestFlushReserveFollowsTheWriteBuffers(t *testing.T) {
	for _, test := range []struct{ currentMiB, bufferedMiB, availableMiB, expectedMiB int64 }{
		{0, 1, 100, 0}, {0, 10, 100, 15}, {15, 8, 100, 15}, {15, 15, 100, 15}, {15, 4, 100, 6}, {15, 0, 100, 0}, {0, 10, 20, 0}, {15, 10, 0, 0},
	} {
		if size := computeFlushReserveSize(test.currentMiB<<20, test.bufferedMiB<<20, test.availableMiB<<20); size != test.expectedMiB<<20 {
			t.Errorf("%+v: size=%d", test, size)
		}
	}
}
