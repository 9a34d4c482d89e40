package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// With WAIT_KILLABLE_RECV no signal abandons a call that the injector has received, so the
// injector can write a result into the caller's memory.
const filterFlags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV

// actions has the intercepted system calls by number.
var actions = map[int32]Action{
	unix.SYS_READ: ActionRead, unix.SYS_PREAD64: ActionRead,
	unix.SYS_WRITE: ActionWrite, unix.SYS_PWRITE64: ActionWrite, unix.SYS_FALLOCATE: ActionWrite,
	unix.SYS_FSYNC: ActionSync, unix.SYS_FDATASYNC: ActionSync,
	unix.SYS_OPENAT: ActionOpen, unix.SYS_UNLINKAT: ActionRemove, unix.SYS_RENAMEAT: ActionRemove,
	unix.SYS_STATFS: ActionGetFreeSpace,
}

// CheckSupport returns an error that wraps ErrUnsupported unless New can work on this machine.
func CheckSupport() error {
	// The kernel validates the flags before it reads the missing filter.
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, filterFlags, 0); errno != unix.EFAULT {
		return fmt.Errorf("%w: %w", ErrUnsupported, errno)
	}
	return nil
}

// ExecuteFiltered installs the filter, sends its listener to the injector's socket, and replaces this
// process with command. It returns only after an error.
func ExecuteFiltered(socketName string, command []string) error {
	runtime.LockOSThread()
	path, pathError := exec.LookPath(command[0])
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	// An exec keeps only the calling thread's parent-death signal, and a new thread has none.
	signalError := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)
	if err := errors.Join(pathError, err, signalError, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return err
	}
	if err := unix.Connect(socket, &unix.SockaddrUnix{Name: socketName}); err != nil {
		return err
	}
	instructions := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // Loads the call's number.
	for number := range actions {
		instructions = append(instructions,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	instructions = append(instructions,
		// Reads of the page cache miss, so that every read of a table can get a fault.
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_PREADV2, Jf: 1},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAGAIN)},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Until the injector has the listener, an intercepted call would block forever, and the Go scheduler
	// calls write. So only raw system calls, which never enter the scheduler, run between these two.
	rights := unix.UnixRights(0)
	message := unix.Msghdr{Control: &rights[0]}
	message.SetControllen(len(rights))
	listenerField := (*int32)(unsafe.Pointer(&rights[unix.CmsgLen(0)]))
	if errno := installFilter(&program, socket, &message, listenerField); errno != 0 {
		return errno
	}
	return syscall.Exec(path, command, os.Environ())
}

//go:nosplit
//go:norace
func installFilter(program *unix.SockFprog, socket int, message *unix.Msghdr, listenerField *int32) syscall.Errno {
	listener, _, errno := syscall.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, filterFlags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return errno
	}
	*listenerField = int32(listener)
	_, _, errno = syscall.RawSyscall(unix.SYS_SENDMSG, uintptr(socket), uintptr(unsafe.Pointer(message)), 0)
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, listener, 0, 0)
	return errno
}
