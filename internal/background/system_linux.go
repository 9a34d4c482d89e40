package background

import (
	"os"

	"golang.org/x/sys/unix"
)

// yieldCore lets the threads run that wait for this core. The kernel can queue a woken thread behind a running one for
// a whole time slice, even while another core is idle. A raw system call would delay the garbage collector's pauses.
func yieldCore() {
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}

// startWriteback starts to store the file's dirty pages, without waiting for them. An error is left to the next fsync.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
