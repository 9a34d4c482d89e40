package admission

import "time"

const (
	// MaxBulkWindow is the number of bulk writes in flight at a node that serves no single requests.
	MaxBulkWindow = 16384
	// minBulkWindow guarantees progress, and initialBulkWindow is the most that a new backlog gets.
	minBulkWindow     = 32
	initialBulkWindow = 256
	// Bulk writes that are older than backlogDelay are a backlog. Occasional bulk requests are not.
	backlogDelay = 100 * time.Millisecond
	// minPacingSampleCount single requests are needed for a decision.
	minPacingSampleCount = 8
	// Bulk writes may raise the mean latency of single requests by 1/toleranceDivisor.
	toleranceDivisor = 4
	// referenceSmoothing is the reciprocal weight of one window in the reference latency.
	referenceSmoothing = 8
	// maxOutlierFactor bounds one sample in multiples of the reference, so that a failover's few long
	// waits do not distort it.
	maxOutlierFactor = 16
)

// bulkPacer sizes the window of bulk writes so that single requests keep about the latency that they
// had before bulk writes began to queue.
type bulkPacer struct {
	window int
	// reference is the mean latency in windows without a backlog, or zero.
	reference time.Duration

	// These accumulate since the last decision.
	sampleCount, windowCount int
	latencySum               time.Duration
	hasBacklog               bool
}

func (p *bulkPacer) observeLatency(latency time.Duration) {
	if p.reference != 0 {
		latency = min(latency, maxOutlierFactor*p.reference)
	}
	p.sampleCount++
	p.latencySum += latency
}

func (p *bulkPacer) observeBacklog(hasBacklog bool) {
	p.hasBacklog = p.hasBacklog || hasBacklog
}

func (p *bulkPacer) endWindow() {
	if p.sampleCount >= minPacingSampleCount {
		p.adjustWindow(p.latencySum / time.Duration(p.sampleCount))
	} else if p.windowCount++; p.windowCount >= sustainedWindowCount {
		p.window = MaxBulkWindow
	} else {
		return
	}
	*p = bulkPacer{window: p.window, reference: p.reference}
}

func (p *bulkPacer) adjustWindow(meanLatency time.Duration) {
	switch tolerated := p.reference + p.reference/toleranceDivisor; {
	case p.reference == 0:
		p.reference, p.window = meanLatency, initialBulkWindow
	case !p.hasBacklog:
		// The first window of a backlog is not yet known as one, and must not raise the reference much.
		p.reference += (min(meanLatency, tolerated) - p.reference) / referenceSmoothing
		p.window = min(max(p.window/2, initialBulkWindow), 2*p.window)
	case meanLatency > tolerated:
		p.window = max(p.window-p.window/3, minBulkWindow)
	default:
		p.window = min(p.window+p.window/increaseDivisor, MaxBulkWindow)
	}
}
