package node

import "testing"

func TestDefaultLimitsFollowTheDisk(t *testing.T) {
	const mebibyte, terabyte = 1 << 20, 1e12
	for _, c := range []struct {
		options   Options
		diskSize  uint64
		coreCount int
		// expected is in MiB.
		expected diskLimits
	}{
		{Options{}, 0, 1, diskLimits{100, 100, 4, 2048}},
		{Options{}, 1.5 * terabyte, 8, diskLimits{100, 100, 4, 3576}},
		{Options{}, 6 * terabyte, 8, diskLimits{317, 100, 18, 14305}},
		{Options{}, 10 * terabyte, 8, diskLimits{400, 100, 31, 23841}},
		{Options{}, 10 * terabyte, 2, diskLimits{100, 100, 31, 23841}},
		{Options{RecoveryRate: 20 * mebibyte, ScrubRate: mebibyte, LogRetentionSize: 3 * mebibyte}, 10 * terabyte, 8, diskLimits{20, 20, 1, 3}},
	} {
		limits := c.options.computeDiskLimits(c.diskSize, c.coreCount)
		actual := diskLimits{limits.maxTransferRate / mebibyte, limits.recoveryRate / mebibyte, limits.scrubRate / mebibyte, limits.logRetentionSize / mebibyte}
		if actual != c.expected {
			t.Errorf("diskSize=%d, coreCount=%d: limits are %+v, expected %+v", c.diskSize, c.coreCount, actual, c.expected)
		}
	}
}
