package diskfault

import (
	"errors"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// LimitDescriptors lowers RLIMIT_NOFILE of any process of this user, so that it can open only
// spareCount more files and sockets than it closes. The limit also ends with the process.
func LimitDescriptors(pid, spareCount int) (undo func() error, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	descriptors, err := process.FileDescriptors()
	var original unix.Rlimit
	if err := errors.Join(err, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &original)); err != nil {
		return nil, err
	}
	// The limit applies to a new descriptor's number, and the kernel chooses the lowest free one.
	lowered := unix.Rlimit{Max: original.Max}
	for ; spareCount > 0 || slices.Contains(descriptors, uintptr(lowered.Cur)); lowered.Cur++ {
		if !slices.Contains(descriptors, uintptr(lowered.Cur)) {
			spareCount--
		}
	}
	undo = func() error {
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &original, nil); !errors.Is(err, unix.ESRCH) {
			return err
		}
		return nil
	}
	return undo, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &lowered, nil)
}
