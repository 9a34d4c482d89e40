package node

import "testing"

func TestDefaultLimitsFollowTheDisk(t *testing.T) {
	const mebibyte, terabyte = 1 << 20, 1e12
	for _, c := range []struct {
		options                                Options
		diskSize                               uint64
		expectedScrubMiB, expectedRetentionMiB int64
	}{
		{Options{}, 0, 4, 2048},
		{Options{}, 1.5 * terabyte, 4, 3576},
		{Options{}, 10 * terabyte, 31, 23841},
		{Options{ScrubRate: mebibyte, LogRetentionSize: 3 * mebibyte}, 10 * terabyte, 1, 3},
	} {
		c.options.applyDiskDefaults(c.diskSize)
		if scrubMiB, retentionMiB := c.options.ScrubRate/mebibyte, c.options.LogRetentionSize/mebibyte; scrubMiB != c.expectedScrubMiB || retentionMiB != c.expectedRetentionMiB {
			t.Errorf("diskSize=%d: ScrubRate is %d MiB and LogRetentionSize %d MiB, expected %d and %d",
				c.diskSize, scrubMiB, retentionMiB, c.expectedScrubMiB, c.expectedRetentionMiB)
		}
	}
}
