package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/core/protocol"
)

// takeAllPermits takes permits that do not expire.
func takeAllPermits(limiter handshakeLimiter) {
	for range cap(limiter) {
		limiter <- struct{}{}
	}
}

func startControllerEndpoint(t *testing.T, config *tls.Config) *Endpoint {
	server := startEchoEndpoint(t, config)
	server.Handle(ServiceRaft, func(conn *Conn) { _, _ = conn.ReadFrame() })
	return server
}

func TestRaftHandshakeBypassesQueuedHandshakes(t *testing.T) {
	config := newTLSConfig(t)
	server, client := startControllerEndpoint(t, config), startEndpoint(t, config)
	takeAllPermits(server.acceptLimiter)
	results := make(chan error, 50)
	for range cap(results) {
		go func() {
			_, err := client.Dial(t.Context(), server.GetAddress(), ServiceControl)
			results <- err
		}()
	}
	waitUntil(t, "all connections are accepted", func() bool { return server.getConnCount() == cap(results) })
	_, err := client.Dial(t.Context(), server.GetAddress(), ServiceRaft)
	requireNoError(t, err)
	if len(results) > 0 {
		t.Fatalf("a handshake without a permit ended with err=%v", <-results)
	}
	<-server.acceptLimiter
	for range cap(results) {
		requireNoError(t, <-results)
	}
}

func TestNodeHandshakeBypassesQueuedGateways(t *testing.T) {
	config := newTLSConfig(t)
	server := startControllerEndpoint(t, config)
	gateway, err := Listen(Options{TLS: config})
	requireNoError(t, err)
	defer gateway.Close()
	takeAllPermits(server.gatewayLimiter.permits)
	result := make(chan error, 1)
	go func() {
		_, err := gateway.Dial(t.Context(), server.GetAddress(), ServiceControl)
		result <- err
	}()
	waitUntil(t, "the gateway's connection is accepted", func() bool { return server.getConnCount() == 1 })
	_, err = startEndpoint(t, config).Dial(t.Context(), server.GetAddress(), ServiceControl)
	requireNoError(t, err)
	if len(result) > 0 {
		t.Fatalf("a gateway's handshake without a permit ended with err=%v", <-result)
	}
	<-server.gatewayLimiter.permits
	requireNoError(t, <-result)
}

func TestGatewayHandshakesAreSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := newGatewayHandshakeLimiter(), time.Now()
		for range maxGatewayHandshakeBurst + maxGatewayHandshakeRate {
			releasePermit, err := limiter.acquirePermit(t.Context(), startTime)
			requireNoError(t, err)
			releasePermit()
		}
		if elapsed := time.Since(startTime).Round(time.Millisecond); elapsed != time.Second {
			t.Fatalf("the handshakes took %s, expected 1s", elapsed)
		}
	})
}

// writeOnlyConn stops a TLS client after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestStalledHandshakesLoseTheirPermits(t *testing.T) {
	config := newTLSConfig(t)
	server := startEchoEndpoint(t, config)
	for range cap(server.acceptLimiter) {
		if tls.Client(writeOnlyConn{dialTCP(t, server)}, &tls.Config{ServerName: "127.0.0.1"}).Handshake() == nil {
			t.Fatal("a handshake succeeded without reading")
		}
	}
	_, err := startEndpoint(t, config).Dial(t.Context(), server.GetAddress(), ServiceControl)
	requireNoError(t, err)
}

func TestQueuedHandshakeTimesOut(t *testing.T) {
	limiter := newHandshakeLimiter()
	takeAllPermits(limiter)
	if _, err := limiter.acquirePermit(context.Background(), time.Now().Add(-maxQueueDuration)); !errors.Is(err, errHandshakeQueueTimeout) {
		t.Fatalf("err=%v, expected errHandshakeQueueTimeout", err)
	}
}

func TestConnectionLimitReservesDescriptorsForRaft(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		server, client := startControllerEndpoint(t, config), startEndpoint(t, config)
		server.mutex.Lock()
		server.maxConnCount = 1
		server.mutex.Unlock()
		dialService := func(service Service) (*Conn, error) { return client.Dial(t.Context(), server.GetAddress(), service) }
		first, err := dialService(ServiceControl)
		requireNoError(t, err)
		if _, err := dialService(ServiceControl); err == nil {
			t.Fatal("a connection above maxConnCount was admitted")
		}
		raftConn, err := dialService(ServiceRaft)
		requireNoError(t, err)
		requireNoError(t, errors.Join(first.Close(), raftConn.Close()))
		waitUntil(t, "the server has closed its connections", func() bool { return server.getConnCount() == 0 })
		_, err = dialService(ServiceControl)
		requireNoError(t, err)
	})
}

func TestPriorityPeerBypassesBothHandshakeLimits(t *testing.T) {
	first, second := startNodePair(t, newTLSConfig(t))
	first.options.HasPriority = func(protocol.NodeID) bool { return true }
	takeAllPermits(first.dialLimiter)
	takeAllPermits(second.endpoint.acceptLimiter)
	first.Send(2, []byte("append"))
	second.expectFrame(t, []byte("append"))
}

func TestQueuedDialKeepsItsFrames(t *testing.T) {
	first, second := startNodePair(t, newTLSConfig(t))
	takeAllPermits(first.dialLimiter)
	first.Send(2, []byte("attempt"))
	waitUntil(t, "the TCP connection is accepted", func() bool { return second.endpoint.getConnCount() == 1 })
	if first.endpoint.getConnCount() != 0 {
		t.Fatal("a dial without a permit started its handshake")
	}
	waitUntil(t, "the handshake is reported as queued", func() bool { return first.IsHandshakeQueued(2) })
	<-first.dialLimiter
	second.expectFrame(t, []byte("attempt"))
	if first.IsHandshakeQueued(2) {
		t.Fatal("a finished handshake is reported as queued")
	}
}

// BenchmarkMeshDialStorm measures the longest round trip on an established connection while its node
// dials 1,000 peers. Run it with -benchtime=1x -cpu=1.
func BenchmarkMeshDialStorm(b *testing.B) {
	const peerCount = 1000
	config := newTLSConfig(b)
	first, second := startNodePair(b, config)
	addresses := map[protocol.NodeID]string{2: second.endpoint.GetAddress()}
	for id := range protocol.NodeID(peerCount) {
		addresses[id+3] = startNode(b, id+3, config).endpoint.GetAddress()
	}
	first.options.ResolveAddress = func(id protocol.NodeID) string { return addresses[id] }
	measureRoundTrip := func() time.Duration {
		startTime := time.Now()
		first.Send(2, nil)
		second.Send(1, <-second.frames)
		<-first.frames
		return time.Since(startTime)
	}
	measureRoundTrip()
	b.ResetTimer()
	for id := range protocol.NodeID(peerCount) {
		first.Send(id+3, nil)
	}
	var longest time.Duration
	for first.GetPeerCount()+len(first.downs) <= peerCount {
		longest = max(longest, measureRoundTrip())
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-round-trip-ms")
	b.ReportMetric(float64(len(first.downs)), "failed-dials")
}
