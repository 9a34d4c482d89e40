package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"syscall"

	"syncset/internal/timeutil"
)

// A TCP port is unbound before its process starts and whenever that is stopped, so binding cannot
// reserve it. A reservation is instead a UDP socket on the same address, which the kernel releases
// when the reserving process exits. Reserved ports are below the ephemeral range of every supported
// system, so no outgoing connection takes one either.
const (
	subnetLockPort      = 9999
	firstReservablePort = 10000
	reservablePortCount = 5000
	// spareProcessCount is the number of reserved ports for controllers and for processes that are added later.
	spareProcessCount          = 20
	maxReservationAttemptCount = 1000
)

// reservations keeps the locks reachable, so that the garbage collector does not close them.
var reservations sync.Map

// ReserveSubnet returns the first address of a /24 in 127.0.0.0/8 that it returns to no other caller
// while this process runs. It fails on a system whose only loopback address is 127.0.0.1.
func ReserveSubnet() (address netip.Addr, err error) {
	for range maxReservationAttemptCount {
		address = netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
		if err = lockPorts(address.String(), []int{subnetLockPort}); err == nil {
			return address, nil
		}
	}
	return address, fmt.Errorf("reserve a subnet of 127.0.0.0/8: %w", err)
}

// ReservePorts returns a value for Options.Port, for callers that need no particular one. Until this
// process exits, no other caller gets any HTTP or internal port of that cluster of nodeCount nodes on host.
func ReservePorts(host string, nodeCount int) (firstPort int, err error) {
	for range maxReservationAttemptCount {
		firstPort = firstReservablePort + rand.IntN(reservablePortCount)
		var ports []int
		for offset := range nodeCount + spareProcessCount {
			ports = append(ports, firstPort+offset, getFirstInternalPort(firstPort, nodeCount)+offset)
		}
		if err = lockPorts(host, ports); err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("reserve ports for %d nodes: %w", nodeCount, err)
}

// ReservePorts sets Port to the result of the function ReservePorts.
func (o *Options) ReservePorts() (err error) {
	o.Port, err = ReservePorts(cmp.Or(o.Host, DefaultHost), cmp.Or(o.NodeCount, defaultNodeCount)+o.GatewayCount)
	return err
}

func getFirstInternalPort(firstPort, nodeCount int) int {
	return firstPort + max(internalPortOffset, 2*nodeCount)
}

// lockPorts reserves all of the ports, or none if one is reserved or has a listener.
func lockPorts(host string, ports []int) error {
	var locks []net.PacketConn
	for _, port := range ports {
		lock, err := net.ListenPacket("udp", joinAddress(host, port))
		if err == nil {
			locks, err = append(locks, lock), CheckAddressFree(joinAddress(host, port))
		}
		if err != nil {
			for _, lock := range locks {
				lock.Close()
			}
			return err
		}
	}
	reservations.Store(&locks, nil)
	return nil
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
