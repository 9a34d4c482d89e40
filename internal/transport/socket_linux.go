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

// getUnreadInputAge returns the time since the last bytes arrived, or zero if too few are unread to have closed the
// receive window. The sender was then not blocked, so anything that arrives later was also sent later.
func getUnreadInputAge(descriptor uintptr) time.Duration {
	const minBlockingSize = 4 << 10
	if size, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ); err != nil || size < minBlockingSize {
		return 0
	}
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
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

// avoidBBR replaces that congestion control by Reno, which needs no privilege. BBR paces bursts, and every ten seconds it
// shrinks a busy connection's window to four segments for 200 ms, during which every write on it waits. See journal/stripes.md.
func avoidBBR(rawConn syscall.RawConn) {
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
