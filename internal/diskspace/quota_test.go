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

func TestRefusedFlushReserveIsReportedUntilTheFlush(t *testing.T) {
	directory := t.TempDir()
	r, err := OpenReserves(directory)
	if err != nil {
		t.Fatal(err)
	}
	r.resizeFile = func(string, int64, int64, bool) error { return syscall.EDQUOT }
	usage := Usage{FreeSize: 10 << 30, Watermark: 1 << 30}
	for _, step := range []struct {
		bufferedSize int64
		isExpected   bool
	}{{0, false}, {8 << 20, true}, {4 << 20, true}, {0, false}} {
		r.AdjustSizes(usage, Demand{BufferedSize: step.bufferedSize})
		if usage.HasRefusedWrite = r.LacksFlushReserve(); usage.HasRefusedWrite != step.isExpected {
			t.Errorf("bufferedSize=%d: LacksFlushReserve=%t, expected %t", step.bufferedSize, usage.HasRefusedWrite, step.isExpected)
		}
	}
}
