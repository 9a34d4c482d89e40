package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"syncset/internal/tools/client"
)

// Options describes a local cluster. Zero values select the defaults.
type Options struct {
	// Executable is the syncset binary. The default is the running program.
	Executable string
	// DataDirectory is required. It holds one directory per process, logs/ and cluster.json.
	DataDirectory string
	// NodeCount (6) is a minimum: a reopened cluster starts all the nodes that it had.
	NodeCount int
	// RackCount (3): process i of each role is in rack i modulo RackCount.
	RackCount int
	// ControllerCount (5) applies only to a new cluster.
	ControllerCount int
	// GatewayCount gateways serve HTTP on the ports after those of the nodes. A reopened cluster does not remember them.
	GatewayCount int
	// Host (127.0.0.1) is the IP address that all processes listen on.
	Host string
	// Port (9200): node i serves HTTP on Port+i. Internal ports are the free ones from Port+500 on.
	Port int
	// NodeFlags, GatewayFlags, ControllerFlags and InitFlags are appended to the respective commands.
	NodeFlags       []string
	GatewayFlags    []string
	ControllerFlags []string
	InitFlags       []string
	// CommandPrefix is a wrapper that execs its arguments, such as {"taskset", "-c", "0-11"}.
	CommandPrefix []string
	// NodeCPULists pins the first nodes to one list of taskset --cpu-list each.
	NodeCPULists []string
	// DiskFaultExecutable runs diskfault.WrapperCommand. It defaults to Executable.
	DiskFaultExecutable string
	// Configure, if set, can change each process's addresses, flags and environment before its
	// first start. It is called for all controllers before any node.
	Configure func(*Spec) error
	// IsOversubscribed suits far more processes than cores, on Linux. Each gets its own session, and
	// so its own scheduler autogroup, and a timer slack that slows the Go runtime's polling. That cut
	// the median latency of 150 nodes from 127 ms to 7 ms. It is off by default because it overrides
	// the caller's nice value and delays timers. See journal/failure-scenarios.md.
	IsOversubscribed bool
	// isSecure is set by EnableSecurity.
	isSecure bool
	// Client has the credentials and CA file that the nodes require. Its URLs are ignored.
	Client client.Options
	// StartTimeout (2 minutes) bounds the wait until the cluster is ready.
	StartTimeout time.Duration
	// Logger reports processes that exit without being asked to.
	Logger *slog.Logger
}

// DefaultHost is the address on which the commands' local clusters listen.
const DefaultHost = "127.0.0.1"

// Default sizes and port of the local cluster contract.
const (
	defaultNodeCount       = 6
	defaultRackCount       = 3
	defaultControllerCount = 5
	defaultPort            = 9200
	maxProcessCount        = 2000
)

// AddFlags registers the flags that size a local cluster. The caller adds --data-dir.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.NodeCount, "nodes", defaultNodeCount, "number of nodes")
	flags.IntVar(&o.RackCount, "racks", defaultRackCount, "number of racks")
	flags.IntVar(&o.ControllerCount, "controllers", defaultControllerCount, "number of controllers of a new cluster; with 6 in three racks, elections survive a rack's loss and a restart")
	flags.IntVar(&o.GatewayCount, "gateways", 0, "number of gateways, on the ports after those of the nodes")
	flags.IntVar(&o.Port, "port", defaultPort, "node i serves HTTP on port+i")
	flags.StringArrayVar(&o.NodeFlags, "node-flag", nil, "additional argument for every node, such as --node-flag=--memory-budget=256MiB (repeatable)")
	flags.StringArrayVar(&o.GatewayFlags, "gateway-flag", nil, "additional argument for every gateway (repeatable)")
	flags.StringArrayVar(&o.ControllerFlags, "controller-flag", nil, "additional argument for every controller (repeatable)")
}

// AddControllerRack is a value for Options.Configure that passes --rack to controllers. It is not the default, because
// Executable may be a release before 0.5.0.
func AddControllerRack(spec *Spec) error {
	if spec.Role == RoleController {
		spec.Flags = append(spec.Flags, "--rack", spec.Rack)
	}
	return nil
}

// Validate checks the counts and the port. Commands call it before Start, which treats zero as the
// default.
func (o *Options) Validate() error {
	for _, count := range []struct {
		flag  string
		value int
	}{{"nodes", o.NodeCount}, {"racks", o.RackCount}, {"controllers", o.ControllerCount}} {
		if count.value < 1 || count.value > maxProcessCount {
			return fmt.Errorf("--%s is %d, expected 1 to %d", count.flag, count.value, maxProcessCount)
		}
	}
	if o.GatewayCount < 0 || o.GatewayCount > maxProcessCount {
		return fmt.Errorf("--gateways is %d, expected 0 to %d", o.GatewayCount, maxProcessCount)
	}
	if highestPort := maxPort - 2*o.NodeCount - o.GatewayCount - o.ControllerCount; o.Port < 1 || o.Port > highestPort {
		return fmt.Errorf("--port is %d, expected 1 to %d", o.Port, highestPort)
	}
	return nil
}

// CountProcesses returns the number of nodes, controllers and gateways.
func (o *Options) CountProcesses() int {
	return o.NodeCount + o.ControllerCount + o.GatewayCount
}

func (o *Options) applyDefaults() (err error) {
	o.NodeCount = cmp.Or(o.NodeCount, defaultNodeCount)
	o.RackCount = cmp.Or(o.RackCount, defaultRackCount)
	o.ControllerCount = cmp.Or(o.ControllerCount, defaultControllerCount)
	o.Port = cmp.Or(o.Port, defaultPort)
	o.Host = cmp.Or(o.Host, DefaultHost)
	o.StartTimeout = cmp.Or(o.StartTimeout, 2*time.Minute)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Client.Timeout = cmp.Or(o.Client.Timeout, time.Minute)
	if o.DataDirectory == "" {
		return errors.New("--data-dir is empty")
	}
	if o.DataDirectory, err = filepath.Abs(o.DataDirectory); err != nil {
		return err
	}
	if o.Executable == "" {
		if o.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	o.DiskFaultExecutable = cmp.Or(o.DiskFaultExecutable, o.Executable)
	return o.Validate()
}

// buildEnvironment limits each process's threads when the nodes outnumber the cores. Otherwise every
// Go runtime sizes itself for the whole machine, and its idle threads take CPU from the others.
func (o *Options) buildEnvironment(spec *Spec) []string {
	var limit []string
	if coreCount := runtime.GOMAXPROCS(0); o.NodeCount > defaultNodeCount && spec.Role != RoleGateway {
		limit = []string{fmt.Sprintf("GOMAXPROCS=%d", max(2, 2*coreCount/o.NodeCount))}
	}
	return slices.Concat(limit, os.Environ(), spec.Environment) // The last value of a name applies.
}
