//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

func getUnreadInputAge(uintptr) time.Duration { return 0 }

// setStallTimeout needs Linux. Elsewhere only a full queue or TCP's own timeout resets a connection.
func setStallTimeout(syscall.RawConn, time.Duration) error { return nil }

// avoidBBR needs Linux.
func avoidBBR(syscall.RawConn) {}

func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }
