package diskspace

import (
	"syscall"
	"testing"
)

func TestProbeFindsTheSpaceThatAQuotaLeaves(t *testing.T) {
	for quotaSize, expectedSize := range map[int64]int64{0: 0, 5 << 20: 4 << 20, maxProbeSize: 10 << 30} {
		var probe QuotaProbe
		probe.limit.Store(findAllocationLimit(maxProbeSize, func(size int64) error {
			if size > quotaSize {
				return syscall.EDQUOT
			}
			return nil
		}))
		usage := probe.LimitUsage(Usage{FreeSize: 10 << 30, Watermark: 1 << 30})
		if usage.FreeSize != expectedSize || usage.IsFull() != (quotaSize < maxProbeSize) {
			t.Errorf("quotaSize=%d: FreeSize=%d and IsFull=%t, expected FreeSize=%d", quotaSize, usage.FreeSize, usage.IsFull(), expectedSize)
		}
	}
	if limit := findAllocationLimit(maxProbeSize, func(int64) error { return syscall.EOPNOTSUPP }); limit != nil {
		t.Errorf("limit=%d on a file system without fallocate, expected none", *limit)
	}
}
