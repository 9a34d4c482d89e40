package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connectRawPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	server, err = NewRawListener(listener).Accept()
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	return client, server
}

func TestRawListenerKeepsConnSemantics(t *testing.T) {
	client, server := connectRawPair(t)
	requireNoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected os.ErrDeadlineExceeded", err)
	}

	payload, writeResult := newPayload(32<<20), make(chan error) // It exceeds the socket buffers.
	go func() {
		_, err := server.Write(payload)
		writeResult <- errors.Join(err, server.(*rawConnection).CloseWrite())
	}()
	received, err := io.ReadAll(client)
	requireNoError(t, errors.Join(err, <-writeResult))
	if !bytes.Equal(received, payload) {
		t.Errorf("received %d bytes that differ from the %d sent", len(received), len(payload))
	}
}

func TestRawListenerPostponesDeadlines(t *testing.T) {
	client, server := connectRawPair(t)
	const delay = 30 * time.Millisecond
	operations := map[string]func() error{
		"read":  func() error { _, err := server.Read(make([]byte, 1)); return err },
		"write": func() error { _, err := server.Write(make([]byte, 64<<20)); return err },
	}
	for name, operation := range operations {
		deadline := time.Now().Add(2 * delay)
		requireNoError(t, errors.Join(server.SetDeadline(time.Now().Add(time.Hour)), server.SetDeadline(deadline.Add(-delay)), server.SetDeadline(deadline)))
		if err := operation(); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
			t.Errorf("%s: error=%v at %v from the deadline, expected a timeout after it", name, err, time.Since(deadline))
		}
	}

	requireNoError(t, server.SetDeadline(time.Time{}))
	time.AfterFunc(delay, func() { _, _ = client.Write([]byte{1}) })
	requireNoError(t, operations["read"]())
}
