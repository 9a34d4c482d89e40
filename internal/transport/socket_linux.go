package transport

import (
	"cmp"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

// transferBytes bypasses the Go scheduler, which is safe because the socket is non-blocking. An
// ordinary system call wakes the runtime's monitor thread; see journal/transport.md.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	for {
		size, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(size), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func setSocketOption(rawConn syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := rawConn.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), level, option, value)
	})
	return cmp.Or(err, optionErr)
}

func setStallTimeout(rawConn syscall.RawConn, timeout time.Duration) error {
	return setSocketOption(rawConn, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// AvoidBBR replaces that congestion control by Reno, which needs no privilege. Every ten seconds BBR shrinks a busy
// connection's window to four segments for 200 ms, and every write on the connection waits. See journal/twenty-machines.md.
func AvoidBBR(rawConn syscall.RawConn) {
	_ = rawConn.Control(func(descriptor uintptr) { // The connection also works with BBR.
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// deferPortSelection lets connections to different peers share a source port. Otherwise binding the
// source address reserves one ephemeral port per connection.
func deferPortSelection(_, _ string, rawConn syscall.RawConn) error {
	_ = setSocketOption(rawConn, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // The dial also works without it.
	return nil
}
