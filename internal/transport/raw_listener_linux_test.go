package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

// The last message of a TLS handshake is small, and the first request may follow it much later.
func TestOnlyLargeUnreadInputCountsTowardLaterInput(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for size, expectsWait := range map[int]bool{100: false, 16 << 10: true} {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		server, err := NewRawListener(listener).Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		if _, err := client.Write(make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * minMeasuredWait)
		if _, err := io.ReadFull(server, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		if wait := server.(*rawConnection).GetInputWait(); wait > 0 != expectsWait {
			t.Errorf("size=%d: wait=%v, expectsWait=%t", size, wait, expectsWait)
		}
	}
}
