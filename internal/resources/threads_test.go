package resources

import (
	"runtime"
	"testing"
)

func TestReservedThreadsLeaveOneProcessor(t *testing.T) {
	requireThreadCount := func(expected int) {
		t.Helper()
		if actual := runtime.GOMAXPROCS(0); actual != expected {
			t.Fatalf("GOMAXPROCS=%d, expected %d", actual, expected)
		}
	}
	initialCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() {
		SetThreadCount(0)
		runtime.GOMAXPROCS(initialCount)
	})
	releaseFirst := ReserveThread()
	requireThreadCount(1)
	SetThreadCount(1)
	requireThreadCount(2)
	releaseSecond := ReserveThread()
	requireThreadCount(3)
	SetThreadCount(4)
	releaseFirst()
	requireThreadCount(4)
	SetThreadCount(1)
	requireThreadCount(2)
	releaseSecond()
	requireThreadCount(1)
}
