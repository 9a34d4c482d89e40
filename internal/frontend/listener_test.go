package frontend

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener accepts the server ends of in-memory connections.
type pipeListener struct {
	net.Listener
	clients []net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	client, server := net.Pipe()
	l.clients = append(l.clients, client)
	return server, nil
}

func TestOnlyRunnableHandshakesHoldPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, hello = 3 * maxHandshakeCount, "hello"
		inner, cpuPermits := &pipeListener{}, make(chan struct{}, 4*connectionCount)
		listener := &pacedListener{Listener: inner, acquireCPUPermit: func() { cpuPermits <- struct{}{} }}
		ready := make(chan net.Conn, connectionCount)
		readHello := func(server net.Conn) {
			input := make([]byte, len(hello))
			if _, err := io.ReadFull(server, input); err != nil || string(input) != hello {
				t.Errorf("read %q with error %v, expected %q", input, err, hello)
			}
			ready <- server
		}
		requireCounts := func(stage string, expectedReadyCount, expectedPermitCount int) {
			t.Helper()
			if synctest.Wait(); len(ready) != expectedReadyCount || len(cpuPermits) != expectedPermitCount {
				t.Fatalf("%s: %d complete reads and %d CPU permits, expected %d and %d", stage, len(ready), len(cpuPermits), expectedReadyCount, expectedPermitCount)
			}
		}
		sendToAll := func(text string) {
			for _, client := range inner.clients {
				_, _ = io.WriteString(client, text)
			}
		}
		for index := range connectionCount {
			server, _ := listener.Accept()
			defer server.Close()
			go readHello(server)
			go func(client net.Conn) { _, _ = io.Copy(io.Discard, client) }(inner.clients[index])
		}
		requireCounts("silent clients", 0, 0)
		sendToAll(hello[:1])
		requireCounts("partial input", 0, connectionCount)
		sendToAll(hello[1:])
		requireCounts("complete input", maxHandshakeCount, connectionCount+maxHandshakeCount)
		for range maxHandshakeCount {
			_ = (<-ready).Close()
		}
		requireCounts("failed handshakes", maxHandshakeCount, connectionCount+2*maxHandshakeCount)
		for range 2 * maxHandshakeCount {
			server := <-ready
			_, _ = io.WriteString(server, hello)
			go readHello(server)
		}
		sendToAll(hello)
		requireCounts("input after the handshake", 2*maxHandshakeCount, 2*connectionCount)
		for range acceptsPerCPUPermit {
			_, _ = listener.Accept()
		}
		requireCounts("more connections", 2*maxHandshakeCount, 2*connectionCount+1)
	})
}

func TestHandshakesUseABoundedShareOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeCount, workDuration = 1000, 500 * time.Microsecond
		var permits handshakePermits
		var handshakes sync.WaitGroup
		startTime := time.Now()
		for range handshakeCount {
			handshakes.Go(func() {
				requireNoError(t, permits.acquirePermit())
				time.Sleep(workDuration)
				permits.releasePermitAfterWork(workDuration)
			})
		}
		handshakes.Wait()
		coreUsage, limit := float64(handshakeCount*workDuration)/float64(time.Since(startTime)), min(maxHandshakeCount, float64(runtime.GOMAXPROCS(0))/coresPerHandshakeCore)
		if coreUsage < 0.9*limit || coreUsage > 2*limit {
			t.Fatalf("coreUsage=%g, expected about %g", coreUsage, limit)
		}
	})
}

func TestNewestHandshakeIsServedAndOldestIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var permits handshakePermits
		startWaiter := func() chan error {
			result := make(chan error, 1)
			go func() { result <- permits.acquirePermit() }()
			synctest.Wait()
			return result
		}
		for range maxHandshakeCount {
			requireNoError(t, permits.acquirePermit())
		}
		var results []chan error
		for range maxWaitingHandshakeCount + 1 {
			results = append(results, startWaiter())
		}
		if err := <-results[0]; !errors.Is(err, errTooManyHandshakes) {
			t.Fatalf("the oldest waiter got %v, expected %v", err, errTooManyHandshakes)
		}
		for index := maxWaitingHandshakeCount; index > 0; index-- {
			permits.releasePermit()
			requireNoError(t, <-results[index]) // Another order is a deadlock, which synctest reports.
		}
	})
}
