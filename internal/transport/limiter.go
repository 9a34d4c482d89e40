package transport

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// priorityProtocol is offered through ALPN by a dialer whose handshake must not wait. That is the
	// only part of a handshake that the acceptor can read before it does the expensive work.
	priorityProtocol = "syncset-priority"
	// gatewayProtocol is offered otherwise by an endpoint that only dials. Its handshakes have their own queue, so
	// that a deployment of gateways delays no node.
	gatewayProtocol = "syncset-gateway"

	permitsPerThread = 8
	maxPermitCount   = 32
	// Beyond a burst, the handshakes of gateways use at most about half a core.
	maxGatewayHandshakeRate  = 500
	maxGatewayHandshakeBurst = 200
	maxGatewayPermitCount    = 8
	// maxPermitDuration keeps peers that stop in the middle of a handshake from blocking the others.
	maxPermitDuration = 200 * time.Millisecond
	// maxQueueDuration leaves an admitted handshake time to finish before either side's timeout.
	maxQueueDuration = handshakeTimeout - time.Second

	// reservedDescriptorCount file descriptors are kept for priority connections, and as many for files.
	reservedDescriptorCount = 64
)

var (
	errHandshakeQueueTimeout = errors.New("too many TLS handshakes are waiting")
	errTooManyConnections    = errors.New("the connection count is near the file descriptor limit; raise LimitNOFILE or `ulimit -n`")
)

// handshakeLimiter bounds concurrent TLS handshakes. The Go scheduler has no priorities, so a heartbeat
// would otherwise wait for every runnable handshake. See journal/handshake-storms.md.
type handshakeLimiter chan struct{}

func newHandshakeLimiter() handshakeLimiter {
	return make(handshakeLimiter, min(permitsPerThread*runtime.GOMAXPROCS(0), maxPermitCount))
}

// gatewayHandshakeLimiter also bounds the rate, because all gateways can start within the same second.
type gatewayHandshakeLimiter struct {
	permits     handshakeLimiter
	rateLimiter *rate.Limiter
}

func newGatewayHandshakeLimiter() gatewayHandshakeLimiter {
	return gatewayHandshakeLimiter{make(handshakeLimiter, maxGatewayPermitCount), rate.NewLimiter(maxGatewayHandshakeRate, maxGatewayHandshakeBurst)}
}

// acquirePermit is as in handshakeLimiter, but fails at once if the rate would not admit the handshake in time.
func (l gatewayHandshakeLimiter) acquirePermit(ctx context.Context, connectTime time.Time) (releasePermit func(), err error) {
	waitContext, cancel := context.WithDeadline(ctx, connectTime.Add(maxQueueDuration))
	defer cancel()
	if l.rateLimiter.Wait(waitContext) != nil {
		return nil, errHandshakeQueueTimeout
	}
	return l.permits.acquirePermit(ctx, connectTime)
}

// acquirePermit waits in FIFO order, until maxQueueDuration after connectTime. releasePermit may be
// called repeatedly.
func (l handshakeLimiter) acquirePermit(ctx context.Context, connectTime time.Time) (releasePermit func(), err error) {
	ctx, cancel := context.WithDeadlineCause(ctx, connectTime.Add(maxQueueDuration), errHandshakeQueueTimeout)
	defer cancel()
	select {
	case l <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	releaseOnce := sync.OnceFunc(func() { <-l })
	expiry := time.AfterFunc(maxPermitDuration, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}, nil
}
