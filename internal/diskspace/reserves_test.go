package diskspace

import (
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/testutil"
)

func TestFlushReserveFollowsTheWriteBuffers(t *testing.T) {
	for _, test := range []struct{ currentMiB, bufferedMiB, availableMiB, expectedMiB int64 }{
		{0, 1, 100, 0}, {0, 10, 100, 15}, {15, 8, 100, 15}, {15, 15, 100, 15}, {15, 4, 100, 6}, {15, 0, 100, 0}, {0, 10, 20, 0}, {15, 10, 0, 0},
	} {
		if size := computeFlushSize(test.currentMiB<<20, test.bufferedMiB<<20, test.availableMiB<<20); size != test.expectedMiB<<20 {
			t.Errorf("%+v: size=%d", test, size)
		}
	}
}

func TestStartupReserveYieldsOnlyToAFlushThatCanSucceed(t *testing.T) {
	const size = StartupReserveSize
	for _, test := range []struct {
		demand       Demand
		expectedSize int64
	}{
		{Demand{}, size},
		{Demand{IsStarting: true}, size / 2},
		{Demand{BufferedSize: size / 4}, size * 3 / 4},
		{Demand{BufferedSize: 5 * size}, 0},
		{Demand{BufferedSize: 5 * size, IsFlushBlocked: true}, size},
		{Demand{BufferedSize: 5 * size, HasUnflushedExpiry: true}, 0},
		{Demand{BufferedSize: 5 * size, HasUnflushedExpiry: true, IsFlushBlocked: true}, size / 2},
	} {
		directory := t.TempDir()
		reserves, err := OpenReserves(directory)
		testutil.RequireNoError(t, err)
		reserves.AdjustSizes(Usage{FreeSize: size, Watermark: 10 * size}, test.demand)
		var actualSize int64
		if info, err := os.Stat(filepath.Join(directory, StartupReserveName)); err == nil {
			actualSize = info.Size()
		}
		if actualSize != test.expectedSize {
			t.Errorf("%+v: size=%d", test, actualSize)
		}
	}
}

func TestStartupReserveGrowsBelowTheWatermark(t *testing.T) {
	for name, test := range map[string]struct {
		currentKiB, freeKiB, bufferedKiB int64
		hasUnflushedExpiry               bool
		expectedKiB                      int64
	}{
		"flush reserve was freed":   {0, 37 << 10, 0, false, 4096},
		"startup reserve was freed": {0, 4000, 0, false, 1984},
		"half is already reserved":  {2048, 2048, 0, false, 2048},
		"disk has filled again":     {2048, 0, 0, false, 2048},
		"flush needs the space":     {0, 8192, 9000, false, 0},
		"expiry needs the space":    {2048, 8192, 0, true, 2048},
		"expiry lacks space":        {4096, 0, 0, true, 2048},
	} {
		reserves := &Reserves{directory: t.TempDir(), resizeFile: resizeFile, startupSize: test.currentKiB << 10, isReclaimed: true}
		path := filepath.Join(reserves.directory, StartupReserveName)
		testutil.RequireNoError(t, os.WriteFile(path, make([]byte, reserves.startupSize), 0o600))
		demand := Demand{BufferedSize: test.bufferedKiB << 10, HasUnflushedExpiry: test.hasUnflushedExpiry}
		reserves.AdjustSizes(Usage{FreeSize: test.freeKiB << 10, Watermark: 1 << 30}, demand)
		info, err := os.Stat(path)
		if testutil.RequireNoError(t, err); info.Size() != test.expectedKiB<<10 {
			t.Errorf("%s: size=%d KiB, expected %d KiB", name, info.Size()>>10, test.expectedKiB)
		}
	}
}
