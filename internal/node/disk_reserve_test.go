package node

import "testing"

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
		s := &storage{environment: newTestEnvironment(t)}
		s.options.DataDirectory, s.reserve.size = t.TempDir(), test.currentKiB<<10
		s.adjustReserve(-1, test.freeKiB<<10, test.bufferedKiB<<10, test.hasUnflushedExpiry)
		if s.reserve.size != test.expectedKiB<<10 {
			t.Errorf("%s: size=%d KiB, expected %d KiB", name, s.reserve.size>>10, test.expectedKiB)
		}
	}
}
