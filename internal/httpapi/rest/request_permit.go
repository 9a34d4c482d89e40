package rest

import "time"

// longPermitWait is the wait from which a connection's memory has left the CPU's caches. An early permit is valid for as long.
const longPermitWait = 10 * time.Millisecond

// acquireRequestPermit follows the arrival of a request's first bytes.
func (c *connection) acquireRequestPermit() {
	now := time.Now()
	if now.Sub(c.permitTime) >= longPermitWait {
		c.requestTime = now
		c.listener.acquirePermit()
		now = time.Now()
	}
	c.needsEarlyPermit, c.permitTime, c.admissionWait = now.Sub(c.requestTime) >= longPermitWait, time.Time{}, 0
}

// acquireEarlyPermit waits for the next request's permit before that request is read. Under overload it has then arrived,
// which saves a failed read, a poll, and a wake-up with cold caches. See journal/cost-of-overload.md.
func (c *connection) acquireEarlyPermit() {
	c.needsEarlyPermit, c.requestTime = false, time.Now()
	c.listener.acquirePermit()
	if c.permitTime = time.Now(); c.permitTime.Sub(c.requestTime) >= suspendDelay/2 {
		_ = c.SetReadDeadline(c.permitTime.Add(suspendDelay)) // It fails only on a closed socket, as does Read.
	}
}
