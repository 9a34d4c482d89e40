package devcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"

	"syncset/internal/timeutil"
)

// reservations keeps the sockets of reservePort open until the process exits.
var reservations sync.Map

// FindFreePort returns a value for Options.Port at which nodeCount loopback ports are free now, for
// callers that need no particular one. It avoids the default port, the ephemeral range, and the ports
// that it has returned to any running process.
func FindFreePort(nodeCount int) int {
	const firstPort, portCount, maxAttemptCount = 26000, 4000, 100
	for attempt := 1; ; attempt++ {
		port, freeCount := firstPort+rand.IntN(portCount), 0
		for freeCount < nodeCount && reservePort(port+freeCount) {
			freeCount++
		}
		if freeCount == nodeCount || attempt == maxAttemptCount { // Start reports a busy port.
			return port
		}
	}
}

// reservePort uses the UDP port of the same number as a lock between processes, because the TCP port
// is unbound before its node starts and whenever that is stopped.
func reservePort(port int) (isReserved bool) {
	address := joinAddress(defaultHost, port)
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	reservations.Store(port, lock)
	return CheckAddressFree(address) == nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// CheckAddressFree returns an error unless a TCP listener can be opened on address.
func CheckAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// A child that is being forked holds a copy of the descriptor until its exec. On Linux, shutdown
	// frees the port regardless; elsewhere it fails harmlessly.
	if rawListener, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = rawListener.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close()
}

// WaitForListener waits until address accepts a TCP connection.
func WaitForListener(ctx context.Context, address string) error {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return connection.Close()
		}
		if !timeutil.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("wait for a listener on %s: %w", address, err)
		}
	}
}
