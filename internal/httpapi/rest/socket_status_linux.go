package rest

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readSocketStatus(rawConn syscall.RawConn) (status socketStatus) {
	if rawConn == nil {
		return status
	}
	_ = rawConn.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			status = socketStatus{time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED}
		}
	})
	return status
}
