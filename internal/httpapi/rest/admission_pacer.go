package rest

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pacingInterval separates paced admissions. A TLS handshake takes a twentieth of that time on one core.
	pacingInterval = 10 * time.Millisecond
	// One of responsesPerCheck late responses checks for its client, which is a system call.
	responsesPerCheck = 16
	// Each abandoned request that this finds extends an episode by episodeExtension, up to maxEpisodeDuration ahead.
	// An episode therefore lasts while a quarter of the paced connections time out, and a few timeouts have little effect.
	episodeExtension   = 4 * responsesPerCheck * pacingInterval
	maxEpisodeDuration = 5 * time.Second
	// A response is slow from 1/slowLatencyDivisor of the lowest latency of an abandoned request, and at least minSlowLatency.
	// That latency can be far below the timeout, which includes the wait in the kernel's backlog.
	slowLatencyDivisor = 4
	minSlowLatency     = 50 * time.Millisecond
	// Admissions are paced while over 1/slowShareDivisor of the responses are slow.
	slowShareDivisor = 8
	// verdictDuration bounds how long that verdict outlasts the responses, which come in batches.
	verdictDuration = 100 * time.Millisecond
)

// admissionPacer limits the rate of admissions while more connections would only cause more timeouts. That is during
// an episode, in which clients abandon requests, and only while a queue in this process keeps the latency near their timeout.
type admissionPacer struct {
	// isOverloaded is Options.IsOverloaded. Without overload, fewer connections shorten no wait.
	isOverloaded func() bool
	// slowLatency is a time.Duration, and zero outside of an episode.
	slowLatency atomic.Int64
	// lateCount counts the responses that took minAbandonedWait or more, and lateHandshakeCount such failed handshakes.
	lateCount, lateHandshakeCount atomic.Int64
	// These count the responses of an episode since updateTime.
	responseCount, slowCount atomic.Int64

	mutex                      sync.Mutex
	episodeEndTime, updateTime time.Time
	// pacingEndTime is when the latest verdict expires.
	pacingEndTime time.Time
}

// observeResponse precedes the sending of a response. latency excludes admissionWait, which counts toward the timeout of the client.
func (p *admissionPacer) observeResponse(now time.Time, latency, admissionWait time.Duration, socket net.Conn) {
	if latency >= minAbandonedWait && p.lateCount.Add(1)%responsesPerCheck == 0 && isClosedByPeer(socket) {
		p.extendEpisode(now, admissionWait+latency)
	}
	if slowLatency := time.Duration(p.slowLatency.Load()); slowLatency != 0 {
		if p.responseCount.Add(1); latency >= slowLatency {
			p.slowCount.Add(1)
		}
	}
}

// observeFailedHandshake is given the time since the connection was accepted. A client that times out during
// its handshake sends no request, but has cost more than one.
func (p *admissionPacer) observeFailedHandshake(now time.Time, latency time.Duration) {
	if latency >= minAbandonedWait && p.lateHandshakeCount.Add(1)%responsesPerCheck == 0 {
		p.extendEpisode(now, latency)
	}
}

func (p *admissionPacer) extendEpisode(now time.Time, abandonedLatency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slowLatency, remaining := int64(max(abandonedLatency/slowLatencyDivisor, minSlowLatency)), max(0, p.episodeEndTime.Sub(now))
	if remaining == 0 || p.slowLatency.Load() == 0 || slowLatency < p.slowLatency.Load() {
		p.slowLatency.Store(slowLatency)
	}
	p.episodeEndTime = now.Add(min(remaining+episodeExtension, maxEpisodeDuration))
}

// takeAdmission reports whether a connection may be admitted now.
func (p *admissionPacer) takeAdmission(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.updateTime) < pacingInterval {
		return !now.Before(p.pacingEndTime)
	}
	p.updateTime = now
	switch responseCount, slowCount := p.responseCount.Swap(0), p.slowCount.Swap(0); {
	case !now.Before(p.episodeEndTime):
		p.slowLatency.Store(0)
		p.pacingEndTime = now
	case p.isOverloaded == nil || !p.isOverloaded():
		p.pacingEndTime = now
	case slowCount*slowShareDivisor > responseCount:
		p.pacingEndTime = now.Add(verdictDuration)
	case responseCount > slowShareDivisor: // Fewer can be the first requests of the paced connections, which wait less.
		p.pacingEndTime = now
	}
	return true
}
