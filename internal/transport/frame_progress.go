package transport

import "time"

// frameProgressInterval separates the calls of MeshOptions.OnFrameProgress for one frame.
const frameProgressInterval = 50 * time.Millisecond

// frameProgress observes the reads of one connection, on its reading goroutine.
type frameProgress struct {
	reportProgress func()
	// readCount and reportTime belong to the incomplete frame.
	readCount  int
	reportTime time.Time
}

// recordRead reads no clock for a frame that arrives in one read.
func (p *frameProgress) recordRead() {
	if p.readCount++; p.readCount == 2 {
		p.reportTime = time.Now()
	} else if p.readCount > 2 && time.Since(p.reportTime) >= frameProgressInterval {
		p.reportTime = time.Now()
		p.reportProgress()
	}
}
