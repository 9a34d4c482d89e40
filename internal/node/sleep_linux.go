package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepOnProcessor blocks until wakeTime without telling the Go scheduler, which therefore does not poll the
// network meanwhile. The runtime can still preempt it, since its signal interrupts the system call.
func sleepOnProcessor(wakeTime time.Time) {
	for duration := time.Until(wakeTime); duration > 0; duration = time.Until(wakeTime) {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // Only EINTR is possible.
	}
}
