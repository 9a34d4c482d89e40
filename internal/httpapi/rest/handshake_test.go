package rest

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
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
		admissions := newAdmissionListener(inner, &Options{AcquireConnectionPermit: func() { cpuPermits <- struct{}{} }})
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
			socket, _ := inner.Accept()
			server := &handshakeConnection{Conn: socket, admissions: admissions}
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
		_, _ = admissions.Accept()
		requireCounts("another connection", 2*maxHandshakeCount, 2*connectionCount+1)
	})
}
