package transport

import "time"

// frameProgressInterval separates the calls of MeshOptions.OnFrameProgress for one frame.
const frameProgressInterval = 50 * time.Millisecond

// frameProgress observes the reads of one connection, on its reading goroutine.
type frameProgress struct {
	reportProgress func(bytesPerSecond uint64)
	// readCount and reportTime belong to the incomplete frame, of which size bytes have arrived since reportTime.
	readCount, size int
	reportTime      time.Time
}

// recordRead reads no clock for a frame that arrives in one read.
func (p *frameProgress) recordRead(size int) {
	if p.readCount++; p.readCount == 2 {
		p.reportTime, p.size = time.Now(), 0
	} else if p.size += size; p.readCount > 2 && time.Since(p.reportTime) >= frameProgressInterval {
		rate := float64(p.size) / time.Since(p.reportTime).Seconds()
		p.reportTime, p.size = time.Now(), 0
		p.reportProgress(uint64(rate))
	}
}
