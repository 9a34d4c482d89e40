package query

import "sync/atomic"

// SetCancellation lets any goroutine end the query, even within a document, by setting isCanceled. Its result is then invalid.
func (c *Collector) SetCancellation(isCanceled *atomic.Bool) {
	if c.evaluator != nil {
		c.evaluator.Cancellation = isCanceled
	}
}

// IsCanceled reports whether the flag of SetCancellation is set.
func (c *Collector) IsCanceled() bool {
	return c.evaluator != nil && c.evaluator.IsCanceled()
}
