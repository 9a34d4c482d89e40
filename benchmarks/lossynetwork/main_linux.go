// Command lossynetwork runs a failure scenario on a network with delay, jitter and packet loss, so that TCP
// really retransmits. It needs root, iproute2 and a network namespace of its own:
//
//	go build -o lossynetwork ./benchmarks/lossynetwork
//	unshare --net ./lossynetwork --executable ./syncset --scenario steady --nodes 30 --rate 500 --connections 1000 --duration 10m
//
// Process N listens on 198.18.0.N and advertises 198.18.1.N, which is routed to a TUN device. This program reads
// each packet there, exchanges the subnets of its two addresses, which preserves the checksums, and writes it back.
// One core forwards about 10,000 packets a second, and a request takes about 20.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/scenario"
)

const (
	deviceName     = "lossy0"
	maxPacketSize  = 1500
	linkQueueLimit = 1024
	// These are offsets in an IPv4 header.
	sourceSubnetOffset, sourceHostOffset           = 14, 15
	destinationSubnetOffset, destinationHostOffset = 18, 19
)

type conditions struct {
	delay, jitter time.Duration
	lossPercent   float64
}

type packet struct {
	data    []byte
	dueTime time.Time
}

func main() {
	if err := runScenario(); err != nil {
		fmt.Fprintln(os.Stderr, "lossynetwork:", err)
		os.Exit(1)
	}
}

func runScenario() error {
	var network conditions
	options := scenario.FindDefinition("steady").GetDefaultOptions()
	options.AddFlags(pflag.CommandLine)
	options.Cluster.Executable = "./syncset"
	name := pflag.String("scenario", "steady", "a scenario that uses no proxies")
	pflag.StringVar(&options.Cluster.DataDirectory, "data-dir", "lossynetwork-data", "empty directory for data and logs")
	pflag.DurationVar(&network.delay, "delay", 10*time.Millisecond, "shortest one-way delay")
	pflag.DurationVar(&network.jitter, "jitter", 20*time.Millisecond, "longest random addition to --delay")
	pflag.Float64Var(&network.lossPercent, "loss", 1, "percentage of packets that are dropped")
	pflag.Parse()
	definition := scenario.FindDefinition(*name)
	if definition == nil || definition.IsProxied != nil {
		return fmt.Errorf("--scenario %q is unknown or uses proxies", *name)
	}
	device, err := createDevice()
	if err != nil {
		return err
	}
	go network.forwardPackets(device)

	hostCount := 0
	options.Progress, options.Cluster.Port = os.Stderr, cmp.Or(options.Cluster.Port, 9200)
	options.Cluster.Configure = func(spec *devcluster.Spec) error {
		hostCount++
		spec.Flags = append(spec.Flags, "--insecure") // The namespace has no route to any other host.
		_, port, err := net.SplitHostPort(spec.ListenAddress)
		spec.ListenAddress, spec.AdvertiseAddress = fmt.Sprintf("198.18.0.%d:%s", hostCount, port), fmt.Sprintf("198.18.1.%d:%s", hostCount, port)
		return errors.Join(err, runIPCommand(fmt.Sprintf("address add 198.18.0.%d/32 dev %s", hostCount, deviceName)))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, unix.SIGTERM)
	defer stop()
	report, err := definition.Run(ctx, options)
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}

func runIPCommand(arguments string) error {
	if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %s: %w: %s", arguments, err, output)
	}
	return nil
}

// createDevice returns a raw descriptor, because an os.File would serialize the writes of all links.
func createDevice() (int, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(interfaces, func(other net.Interface) bool { return other.Flags&net.FlagUp != 0 }) {
		return 0, errors.New("this network namespace is in use; start the program with `unshare --net`")
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, fmt.Errorf("create device %s: %w", deviceName, err)
	}
	return descriptor, errors.Join(runIPCommand("link set lo up"),
		runIPCommand("link set "+deviceName+" txqueuelen 20000 up"), runIPCommand("route add 198.18.1.0/24 dev "+deviceName))
}

// forwardPackets keeps the order of the packets between two hosts, as a queue in a switch does.
func (c conditions) forwardPackets(device int) {
	links := map[[2]byte]chan packet{}
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := unix.Read(device, buffer)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(err)
		}
		if isIPv4 := buffer[0]>>4 == 4; !isIPv4 || rand.Float64()*100 < c.lossPercent {
			continue
		}
		data := slices.Clone(buffer[:size])
		data[sourceSubnetOffset], data[destinationSubnetOffset] = data[destinationSubnetOffset], data[sourceSubnetOffset]
		hosts := [2]byte{data[sourceHostOffset], data[destinationHostOffset]}
		if links[hosts] == nil {
			links[hosts] = make(chan packet, linkQueueLimit)
			go deliverPackets(device, links[hosts])
		}
		select {
		case links[hosts] <- packet{data, time.Now().Add(c.delay + rand.N(c.jitter+1))}:
		default: // A full queue drops the packet.
		}
	}
}

func deliverPackets(device int, packets <-chan packet) {
	for next := range packets {
		time.Sleep(time.Until(next.dueTime))
		_, _ = unix.Write(device, next.data) // A failure is one more lost packet.
	}
}
