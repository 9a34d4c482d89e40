package rest

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/transport"
)

// startAdmissions returns a listener with clientCount connections in its backlog.
func startAdmissions(t *testing.T, clientCount int) (listener *admissionListener, clients []net.Conn) {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = inner.Close() })
	for range clientCount {
		client, err := net.Dial("tcp", inner.Addr().String())
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
		clients = append(clients, client)
	}
	return newAdmissionListener(inner, &Options{AcquireConnectionPermit: func() {}, Logger: slog.New(slog.DiscardHandler)}), clients
}

func acceptClient(t *testing.T, listener *admissionListener, clients []net.Conn) (server net.Conn, index int) {
	t.Helper()
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return server, slices.IndexFunc(clients, func(client net.Conn) bool { return client.LocalAddr().String() == server.RemoteAddr().String() })
}

func TestNewestConnectionsAreAdmittedFirstAndTheOldestGetsAShare(t *testing.T) {
	listener, clients := startAdmissions(t, 9)
	for _, expectedIndex := range []int{8, 7, 6, 0, 5, 4, 3, 1, 2} {
		server, index := acceptClient(t, listener, clients)
		if index != expectedIndex {
			t.Fatalf("client %d was admitted, expected %d", index, expectedIndex)
		}
		_, err := io.WriteString(server, "x")
		testutil.RequireNoError(t, err)
		_, err = clients[index].Read(make([]byte, 1))
		testutil.RequireNoError(t, err)
	}
}

func TestClosedConnectionsAreDroppedWithoutAnAdmission(t *testing.T) {
	listener, clients := startAdmissions(t, 100)
	acceptClient(t, listener, clients)
	for _, client := range clients[:98] {
		_, err := io.WriteString(client, "unread input")
		testutil.RequireNoError(t, errors.Join(err, client.Close()))
	}
	time.Sleep(minAbandonedWait)
	testutil.WaitUntil(t, "the last FIN arrives", listener.waiters[97].isAbandoned)
	if _, index := acceptClient(t, listener, clients); index != 98 || listener.connectionCount.Load() != 2 {
		t.Fatalf("client %d was admitted and connectionCount=%d, expected 98 and 2", index, listener.connectionCount.Load())
	}
}

func TestWaitingConnectionsCountTowardTheLimitAndEndWithTheListener(t *testing.T) {
	listener, clients := startAdmissions(t, 5)
	listener.connectionLimit = 3
	if _, index := acceptClient(t, listener, clients); index != 2 {
		t.Fatalf("client %d was admitted, expected 2", index)
	}
	testutil.RequireNoError(t, listener.Close())
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) || listener.connectionCount.Load() != 1 {
		t.Fatalf("error=%v and connectionCount=%d, expected net.ErrClosed and 1", err, listener.connectionCount.Load())
	}
	for _, index := range []int{0, 1, 3, 4} {
		if _, err := clients[index].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("client %d read error=%v, expected io.EOF", index, err)
		}
	}
}

func TestAdmissionsArePacedOnlyWhileClientsTimeOutBehindAQueue(t *testing.T) {
	const timeout, attemptCount, pacedCount = 300 * time.Millisecond, 1000, 100
	listener, clients := startAdmissions(t, 2)
	closed, _ := acceptClient(t, listener, clients)
	open, _ := acceptClient(t, listener, clients)
	testutil.RequireNoError(t, clients[1].Close())
	testutil.WaitUntil(t, "the FIN arrives", func() bool { return isClosedByPeer(closed) })

	pacer, now := &listener.pacer, time.Now()
	pacer.isOverloaded = func() bool { return true }
	for _, phase := range []struct {
		name                          string
		latency                       time.Duration
		abandonedCount, expectedCount int
	}{
		{"slow responses to clients that wait", timeout, 0, attemptCount},
		{"clients time out", timeout, 1000, pacedCount},
		{"the latency is still near their timeout", timeout / 2, 0, pacedCount},
		{"the queue has drained", timeout / 5, 0, attemptCount},
		{"only a stalled shard's clients time out", timeout / 10, 1000, attemptCount},
		{"no response", 0, 0, attemptCount},
		{"the episode continues", timeout, 0, pacedCount},
		{"no response any more", 0, 0, attemptCount},
		{"no response for long", 0, 0, attemptCount},
		{"no response until the episode ends", 0, 0, attemptCount},
		{"slow responses after the episode", timeout, 0, attemptCount},
	} {
		admittedCount := 0
		for index := range attemptCount {
			now = now.Add(time.Millisecond)
			for count := 0; count < 20 && phase.latency > 0; count++ {
				pacer.observeResponse(now, phase.latency, 0, open)
			}
			if index < phase.abandonedCount {
				pacer.observeResponse(now, minAbandonedWait, timeout-minAbandonedWait, closed)
			}
			if pacer.takeAdmission(now) {
				admittedCount++
			}
		}
		if admittedCount < phase.expectedCount*85/100 || admittedCount > phase.expectedCount*12/10 {
			t.Errorf("%s: admittedCount=%d in a second, expected about %d", phase.name, admittedCount, phase.expectedCount)
		}
	}
}

func TestTimeoutsThatNoQueueCausesPaceNoAdmission(t *testing.T) {
	listener, clients := startAdmissions(t, 1)
	closed, _ := acceptClient(t, listener, clients)
	testutil.RequireNoError(t, clients[0].Close())
	testutil.WaitUntil(t, "the FIN arrives", func() bool { return isClosedByPeer(closed) })
	for name, test := range map[string]struct {
		status, itemStatus                    int
		isOverloaded, isAbandoned, isExpected bool
	}{
		"overload":                           {status: http.StatusCreated, isOverloaded: true, isExpected: true},
		"overload that refuses requests":     {status: http.StatusTooManyRequests, isOverloaded: true, isExpected: true},
		"overload that leaves them unread":   {status: http.StatusServiceUnavailable, isOverloaded: true, isAbandoned: true, isExpected: true},
		"failover, slow disks or long polls": {status: http.StatusOK},
		"unavailable shard beside an upload": {status: http.StatusServiceUnavailable, isOverloaded: true},
		"_bulk with refused items":           {status: http.StatusOK, itemStatus: http.StatusTooManyRequests, isOverloaded: true, isExpected: true},
		"_bulk on an unavailable shard":      {status: http.StatusOK, itemStatus: http.StatusServiceUnavailable, isOverloaded: true},
		"_bulk with items in doubt":          {status: http.StatusOK, itemStatus: http.StatusGatewayTimeout, isOverloaded: true},
		"write in doubt beside an upload":    {status: http.StatusGatewayTimeout, isOverloaded: true},
	} {
		admissions := newAdmissionListener(listener.Listener, &Options{IsOverloaded: func() bool { return test.isOverloaded }})
		conn := &connection{Conn: closed, listener: &suspendingListener{admissions: admissions}, requestTime: time.Now().Add(-time.Second), isAbandoned: test.isAbandoned}
		call := &Call{Status: test.status}
		call.CountItem(nil)
		call.CountItem(&Error{Status: test.itemStatus})
		for range 200 {
			conn.observeResponse(call)
		}
		now := time.Now()
		if isPaced := admissions.pacer.takeAdmission(now) && !admissions.pacer.takeAdmission(now); isPaced != test.isExpected {
			t.Errorf("%s: isPaced=%t, expected %t", name, isPaced, test.isExpected)
		}
	}
}

func TestHandshakeOfAClosedConnectionIsNotStarted(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		listener, clients := startAdmissions(t, 1)
		socket, err := transport.NewRawListener(listener).Accept()
		testutil.RequireNoError(t, err)
		server := &handshakeConnection{Conn: socket, admissions: listener}
		_, err = io.WriteString(clients[0], "hello")
		if testutil.RequireNoError(t, err); isClosed {
			testutil.RequireNoError(t, clients[0].Close())
			testutil.WaitUntil(t, "the FIN arrives", func() bool { return isClosedByPeer(socket) })
		}
		if _, err := server.Read(make([]byte, 1)); (err != nil) != isClosed {
			t.Errorf("isClosed=%t, and the first read has error=%v", isClosed, err)
		}
		testutil.RequireNoError(t, server.Close())
	}
}

func TestHandshakesThatTimeOutBeginAnEpisode(t *testing.T) {
	for admissionWait, isExpected := range map[time.Duration]bool{-time.Hour: false, minAbandonedWait: true} {
		admissions := newAdmissionListener(&pipeListener{}, &Options{})
		listener := &suspendingListener{admissions: admissions, acquirePermit: func() {}, suspended: map[net.Conn]struct{}{}}
		for range responsesPerCheck {
			server, client := createSocketPair(t)
			testutil.RequireNoError(t, client.Close())
			listener.waitForRequest(tls.Server(server, &tls.Config{MinVersion: tls.VersionTLS13}), nil, admissionWait)
		}
		if hasEpisode := admissions.pacer.slowLatency.Load() != 0; hasEpisode != isExpected {
			t.Errorf("admissionWait=%s: hasEpisode=%t, expected %t", admissionWait, hasEpisode, isExpected)
		}
	}
}

func createSocketPair(t *testing.T) (server, client net.Conn) {
	t.Helper()
	listener, clients := startAdmissions(t, 1)
	server, _ = acceptClient(t, listener, clients)
	return server, clients[0]
}
