package rest

import (
	"time"

	"golang.org/x/sys/unix"
)

func readDescriptorStatus(descriptor uintptr) socketStatus {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketStatus{}
	}
	return socketStatus{time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED}
}

// acceptDescriptor does not block. The listener's own Accept reports any lasting error.
func acceptDescriptor(listenerDescriptor uintptr) (descriptor int, isAccepted bool) {
	result, _, errorNumber := unix.RawSyscall6(unix.SYS_ACCEPT4, listenerDescriptor, 0, 0, unix.SOCK_CLOEXEC, 0, 0)
	return int(result), errorNumber == 0
}

func closeDescriptor(descriptor int) {
	_ = unix.Close(descriptor)
}
