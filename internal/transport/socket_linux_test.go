package transport

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMeshSocketReplacesOnlyBBR(t *testing.T) {
	for initial, expected := range map[string]string{"bbr": "reno", "cubic": "cubic"} {
		t.Run(initial, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			rawConn, _ := conn.(*net.TCPConn).SyscallConn()
			_ = rawConn.Control(func(descriptor uintptr) {
				err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, initial)
			})
			if err != nil {
				t.Skipf("this process cannot select %s: %v", initial, err)
			}
			if err := (&socket{Conn: conn}).enableQueueing(); err != nil {
				t.Fatal(err)
			}
			var actual string
			_ = rawConn.Control(func(descriptor uintptr) {
				actual, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			})
			if strings.TrimRight(actual, "\x00") != expected {
				t.Errorf("TCP_CONGESTION is %q with error %v, expected %q", actual, err, expected)
			}
		})
	}
}
