package background

import "golang.org/x/sys/unix"

// yieldCore lets the threads run that wait for this core. The kernel can queue a woken thread behind a running one for
// a whole time slice, even while another core is idle. A raw system call would delay the garbage collector's pauses.
func yieldCore() {
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
