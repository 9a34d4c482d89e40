package diskfault

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is struct seccomp_notif.
type notification struct {
	id                 uint64
	threadID, _        uint32
	number, _          int32
	instructionPointer uint64
	arguments          [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// listenForProcesses receives the filter's listener from each start of the process, on a socket that has no file.
func (i *Injector) listenForProcesses() error {
	name := "@syncset-disk-faults-" + rand.Text()
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: name})
	if err != nil {
		return err
	}
	i.socketName, i.closeSocket = name, socket.Close
	go func() {
		rights := make([]byte, unix.CmsgSpace(4))
		for {
			_, size, _, _, err := socket.ReadMsgUnix(nil, rights)
			if err != nil {
				return
			}
			if size == len(rights) {
				go i.superviseProcess(int(*(*int32)(unsafe.Pointer(&rights[unix.CmsgLen(0)]))))
			}
		}
	}()
	return nil
}

func controlListener(listener int, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}

// superviseProcess answers the intercepted calls of one run until it has exited.
func (i *Injector) superviseProcess(listener int) {
	var delayedCalls sync.WaitGroup
	defer unix.Close(listener)
	defer delayedCalls.Wait()
	// From Linux 6.6 on, this switches directly between the two threads. It affects only speed.
	_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); events[0].Revents&unix.POLLHUP != 0 {
			return
		} else if err != nil || events[0].Revents&unix.POLLIN == 0 {
			continue
		}
		call := new(notification)
		if controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(call)) != 0 {
			continue // A signal has interrupted the call.
		}
		answer := &response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		// Sending fails only if the process was killed.
		sendAnswer := func() { _ = controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(answer)) }
		switch injection := i.matchCall(call); {
		case injection == nil:
			sendAnswer()
		case injection.Effect == Hang || injection.Effect == Slow:
			delayedCalls.Go(func() {
				var timeout <-chan time.Time
				if injection.Effect == Slow {
					timeout = time.After(injection.Delay)
				}
				select {
				case <-timeout:
				case <-injection.ended:
				}
				sendAnswer()
			})
		default:
			answer.flags, answer.negatedErrno = 0, -int32(i.failCall(call, &injection.Fault))
			sendAnswer()
		}
	}
}

// failCall returns the call's errno, which is zero after it has written a result.
func (i *Injector) failCall(call *notification, fault *Fault) unix.Errno {
	if fault.Effect == Refusal {
		return fault.Errno
	} else if fault.Effect != Full {
		return unix.EIO
	} else if call.number != unix.SYS_STATFS {
		return unix.ENOSPC
	}
	var status unix.Statfs_t
	if unix.Statfs(i.directory, &status) != nil {
		return unix.ENOENT
	}
	status.Bfree, status.Bavail = 0, 0
	if copyMemory(unix.ProcessVMWritev, call, call.arguments[1], unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status))) != nil {
		return unix.EFAULT
	}
	return 0
}

func copyMemory(transfer func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), call *notification, address uint64, buffer []byte) error {
	local := unix.Iovec{Base: &buffer[0]}
	local.SetLen(len(buffer))
	_, err := transfer(int(call.threadID), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	return err
}

// matchCall returns the injection that affects the call, or nil.
func (i *Injector) matchCall(call *notification) *Injection {
	if !i.hasInjections() {
		return nil
	}
	action, descriptorPath := actions[call.number], fmt.Sprintf("/proc/%d/fd/%d", call.threadID, int32(call.arguments[0]))
	var path string
	switch action {
	case ActionGetFreeSpace:
		path = readPath(call, call.arguments[0])
	case ActionOpen, ActionRemove:
		if path = readPath(call, call.arguments[1]); !filepath.IsAbs(path) {
			directory, _ := os.Readlink(descriptorPath) // It is empty for the working directory.
			path = filepath.Join(directory, path)
		}
	default:
		path, _ = os.Readlink(descriptorPath) // It is empty for a bad descriptor.
	}
	relativePath, err := filepath.Rel(i.directory, path)
	if err != nil || !filepath.IsLocal(relativePath) {
		return nil
	}
	extendsFile := action == ActionWrite
	if call.number == unix.SYS_PWRITE64 {
		information, err := os.Stat(descriptorPath)
		extendsFile = err == nil && int64(call.arguments[2]+call.arguments[3]) > information.Size()
	}
	return i.findInjection(Operation{Action: action, Path: relativePath}, extendsFile, action == ActionOpen && call.arguments[2]&unix.O_CREAT != 0)
}

// readPath returns "" if the process has exited. A read that reaches an unmapped page ends there.
func readPath(call *notification, address uint64) string {
	buffer := make([]byte, unix.PathMax)
	_ = copyMemory(unix.ProcessVMReadv, call, address, buffer)
	path, _, _ := bytes.Cut(buffer, []byte{0})
	return string(path)
}
