package chaos

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"syncset/internal/tools/devcluster"
)

// MaxProcessCount is the number of loopback addresses of a Network.
const MaxProcessCount = 254

// link is the direction from one process to another, by name.
type link struct{ from, to string }

// Network carries the traffic between a local cluster's processes through proxies that can hold it
// back. Each process listens on its own loopback IP address and dials from it, which identifies the
// source of a connection without privileges. Client traffic does not pass through it.
type Network struct {
	mutex sync.Mutex
	// nextAddress is invalid until the subnet is reserved.
	nextAddress  netip.Addr
	linksChanged sync.Cond
	names        map[netip.Addr]string
	// blockCounts and delays sum the active faults of each link.
	blockCounts map[link]int
	delays      map[link]time.Duration
	listeners   []net.Listener
	connections map[net.Conn]link
	isClosed    bool
}

// NewNetwork returns a network without processes. Pass its AddProcess as devcluster.Options.Configure.
func NewNetwork() *Network {
	n := &Network{
		names: map[netip.Addr]string{}, blockCounts: map[link]int{}, delays: map[link]time.Duration{}, connections: map[net.Conn]link{},
	}
	n.linksChanged.L = &n.mutex
	return n
}

func (n *Network) reserveSubnet() (err error) {
	if !n.nextAddress.IsValid() {
		if n.nextAddress, err = devcluster.ReserveSubnet(); err != nil {
			return fmt.Errorf("partitions need all of 127.0.0.0/8 on the loopback interface, as on Linux: %w", err)
		}
	}
	return nil
}

// listNextAddresses returns the IP addresses of the next processCount processes.
func (n *Network) listNextAddresses(processCount int) (addresses []string, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	err = n.reserveSubnet()
	for address := n.nextAddress; err == nil && len(addresses) < processCount; address = address.Next() {
		addresses = append(addresses, address.String())
	}
	return addresses, err
}

// AddProcess moves the process to its own IP address, and makes it advertise a new proxy.
func (n *Network) AddProcess(spec *devcluster.Spec) error {
	_, port, err := net.SplitHostPort(spec.ListenAddress)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.names) == MaxProcessCount {
		return fmt.Errorf("a fault network holds at most %d processes", MaxProcessCount)
	}
	if err := n.reserveSubnet(); err != nil {
		return err
	}
	address := n.nextAddress
	n.nextAddress = address.Next()
	listener, err := net.Listen("tcp", net.JoinHostPort(address.String(), "0"))
	if err != nil {
		return err
	}
	n.names[address], n.listeners = spec.Name, append(n.listeners, listener)
	spec.ListenAddress, spec.AdvertiseAddress = net.JoinHostPort(address.String(), port), listener.Addr().String()
	go n.acceptConnections(listener, spec.Name, spec.ListenAddress)
	return nil
}

func (n *Network) acceptConnections(listener net.Listener, name, targetAddress string) {
	for {
		source, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // The process is out of file descriptors.
			continue
		}
		n.mutex.Lock()
		forward := link{n.names[source.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()], name}
		n.connections[source] = forward
		n.mutex.Unlock()
		go n.serveConnection(source, forward, targetAddress)
	}
}

func (n *Network) serveConnection(source net.Conn, forward link, targetAddress string) {
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, source)
		source.Close()
	}()
	// A TCP handshake needs both directions.
	backward := link{forward.to, forward.from}
	if !n.waitForLink(forward) || !n.waitForLink(backward) {
		return
	}
	if target, err := net.Dial("tcp", targetAddress); err == nil {
		go n.copyStream(target, source, forward)
		n.copyStream(source, target, backward)
	}
}

// copyStream delivers nothing, not even the end of the stream, while the link is blocked. Like TCP
// retransmission, it delivers the held bytes afterwards.
func (n *Network) copyStream(destination, source net.Conn, direction link) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, readError := source.Read(buffer)
		if !n.waitForLink(direction) {
			return
		}
		if _, writeError := destination.Write(buffer[:size]); readError != nil || writeError != nil {
			return
		}
	}
}

// waitForLink returns false if the network is closed.
func (n *Network) waitForLink(direction link) bool {
	n.mutex.Lock()
	for n.blockCounts[direction] > 0 && !n.isClosed {
		n.linksChanged.Wait()
	}
	delay, isClosed := n.delays[direction], n.isClosed
	n.mutex.Unlock()
	time.Sleep(delay)
	return !isClosed
}

// changeLinks calls change with sign 1 for each link from sources to destinations, and returns a
// function that calls it with sign -1.
func (n *Network) changeLinks(sources, destinations []*devcluster.Process, change func(target link, sign int)) (undo func()) {
	apply := func(sign int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, source := range sources {
			for _, destination := range destinations {
				if source != destination {
					change(link{source.Name, destination.Name}, sign)
				}
			}
		}
		n.linksChanged.Broadcast()
	}
	apply(1)
	return sync.OnceFunc(func() { apply(-1) })
}

// BlockOneWay holds back all that sources send to destinations, until heal is called.
func (n *Network) BlockOneWay(sources, destinations []*devcluster.Process) (heal func()) {
	return n.changeLinks(sources, destinations, func(target link, sign int) { n.blockCounts[target] += sign })
}

// BlockBothWays partitions two groups from each other, until heal is called.
func (n *Network) BlockBothWays(first, second []*devcluster.Process) (heal func()) {
	healForward, healBackward := n.BlockOneWay(first, second), n.BlockOneWay(second, first)
	return func() {
		healForward()
		healBackward()
	}
}

// AddDelay delays each read of what sources send to destinations, until undo is called.
func (n *Network) AddDelay(sources, destinations []*devcluster.Process, delay time.Duration) (undo func()) {
	return n.changeLinks(sources, destinations, func(target link, sign int) { n.delays[target] += time.Duration(sign) * delay })
}

// ResetConnections closes the connections from and to the process, with the bytes that they hold.
func (n *Network) ResetConnections(process *devcluster.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection, direction := range n.connections {
		if direction.from == process.Name || direction.to == process.Name {
			connection.Close()
		}
	}
}

// Close closes all listeners and connections.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	n.linksChanged.Broadcast()
	for _, listener := range n.listeners {
		listener.Close()
	}
	for connection := range n.connections {
		connection.Close()
	}
}
