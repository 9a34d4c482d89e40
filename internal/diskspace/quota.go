package diskspace

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/datadir"
)

const (
	probeName = "space-probe"
	// maxProbeSize is the space that must be available before a node at its quota accepts writes again.
	maxProbeSize  = 16 << 20
	probeInterval = time.Second
)

// QuotaProbe finds a limit that statfs does not report, by allocating a file. Only LimitUsage is safe for concurrent use.
type QuotaProbe struct {
	Directory string
	// limit is the size that the latest probe could allocate, or nil if that has found no limit.
	limit     atomic.Pointer[int64]
	probeTime time.Time
}

// LimitUsage returns measured with the free space that the latest probe has found.
func (p *QuotaProbe) LimitUsage(measured Usage) Usage {
	if limit := p.limit.Load(); limit != nil {
		measured.FreeSize = min(measured.FreeSize, *limit)
	}
	return measured
}

// UpdateLimit probes at its first call, after a refused write, and for as long as it finds a limit. measured is from statfs.
func (p *QuotaProbe) UpdateLimit(measured Usage) {
	isDue := p.probeTime.IsZero() || measured.HasRefusedWrite || p.limit.Load() != nil
	if !isDue || time.Since(p.probeTime) < probeInterval {
		return
	}
	p.probeTime = time.Now()
	var limit *int64
	// Below the watermark, statfs explains the refusal, and a probe would only take the space of flushes.
	if measured.FreeSize >= measured.Watermark && !measured.LacksInodes {
		limit = findAllocationLimit(min(maxProbeSize, measured.Watermark/2), p.allocateProbe)
	}
	p.limit.Store(limit)
}

// findAllocationLimit returns nil unless allocate lacks the space for maxSize. Otherwise it halves the size until that fits.
func findAllocationLimit(maxSize int64, allocate func(size int64) error) *int64 {
	if !datadir.IsDiskFull(allocate(maxSize)) {
		return nil
	}
	for size := maxSize / 2; size >= growthStep; size /= 2 {
		if allocate(size) == nil {
			return &size
		}
	}
	return new(int64)
}

func (p *QuotaProbe) allocateProbe(size int64) error {
	path := filepath.Join(p.Directory, probeName)
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer os.Remove(path) // OpenReserves removes it otherwise.
	defer file.Close()
	return file.Preallocate(0, size)
}
