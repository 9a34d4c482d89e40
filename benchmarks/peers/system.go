package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

const (
	syncsetName    = "syncset"
	openSearchName = "opensearch"
	mongoDBName    = "mongodb"
	valkeyName     = "valkey"
	etcdName       = "etcd"
	// baselineName is another version of syncset, which --baseline names.
	baselineName       = "baseline"
	baselinePortOffset = 50

	memberCount  = 3
	indexName    = "bench"
	startTimeout = 3 * time.Minute
)

// startFunctions start each system on loopback. They add each process to the system before they run
// it, so that it is stopped after an error too.
var startFunctions = map[string]func(context.Context, *options, *system) error{
	syncsetName:    startSyncset,
	openSearchName: startOpenSearch,
	mongoDBName:    startMongoDB,
	valkeyName:     startValkey,
	etcdName:       startEtcd,
	baselineName: func(ctx context.Context, o *options, s *system) error {
		return startSyncsetCluster(ctx, o, s, o.baselineExecutable, o.port+baselinePortOffset, nil)
	},
}

// system is one running store.
type system struct {
	name      string
	processes []*devcluster.Process
	driver    bench.Driver
	// directory holds the data and logs of all processes.
	directory string
	// commandPrefix confines a process to the system's cores and memory.
	commandPrefix []string
	// refresh, if set, makes all writes visible to history reads.
	refresh func(context.Context) error
	// flush, if set, performs the checkpoint that a timer would start later.
	flush func(context.Context) error
	// waitForGreen is set for the systems with an HTTP API.
	waitForGreen func(context.Context) error
	// findEndpoint routes requests to their primaries. It is nil if the system's client always does that.
	findEndpoint func(routingKey []byte) (endpointIndex int, isFound bool)
	// countDocuments asks the store, and acknowledgedCount is the minimum correct answer.
	countDocuments    func(context.Context) (int64, error)
	acknowledgedCount uint64
	// reader owns the preloaded parcels.
	reader *bench.Generator
	// connectionCounts has the count to use for each saturating operation.
	connectionCounts map[bench.Operation]int
}

// start runs the servers on the server cores, and moves this process to the client cores.
func (s *system) start(ctx context.Context, o *options) error {
	reportProgress("starting %s", s.name)
	s.directory = filepath.Join(o.dataDirectory, s.name)
	s.commandPrefix = append(s.commandPrefix, "taskset", "--cpu-list", o.serverCores)
	if err := os.Mkdir(s.directory, 0o755); err != nil {
		return err
	}
	if err := startFunctions[s.name](ctx, o, s); err != nil {
		return fmt.Errorf("start %s: %w", s.name, err)
	}
	return runCommand(exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", o.clientCores, strconv.Itoa(os.Getpid())))
}

func (s *system) isSyncset() bool { return s.name == syncsetName || s.name == baselineName }

func (s *system) refreshDocuments(ctx context.Context) error {
	if s.refresh == nil {
		return nil
	}
	return s.refresh(ctx)
}

func (s *system) stop() { devcluster.KillAll(s.processes...) }

func (s *system) getCPUSeconds() (float64, error) { return devcluster.SumCPUSeconds(s.processes...) }

func (s *system) connectHTTP(ctx context.Context, o *options, clientOptions client.Options) error {
	clusterClient, err := client.New(clientOptions)
	if err != nil {
		return err
	}
	if err := clusterClient.WaitForGreen(ctx, memberCount); err != nil {
		return err
	}
	driver, err := bench.NewHTTPDriver(ctx, clusterClient, bench.IndexOptions{Name: indexName, ShardCount: o.shardCount, ReplicaCount: memberCount - 1})
	if err != nil {
		return err
	}
	s.driver, s.refresh = driver, driver.Refresh
	s.waitForGreen = func(ctx context.Context) error { return clusterClient.WaitForGreen(ctx, memberCount) }
	s.countDocuments = func(ctx context.Context) (int64, error) {
		var response struct {
			Count int64 `json:"count"`
		}
		err := clusterClient.SendJSON(ctx, http.MethodGet, "/"+indexName+"/_count", nil, &response)
		return response.Count, err
	}
	// ctx ends with the start, and the router runs until this process exits.
	s.findEndpoint, err = driver.StartRouter(context.WithoutCancel(ctx))
	return err
}

// addMembers creates a directory and a process for each member. Member i listens on each of firstPorts plus i.
func (s *system) addMembers(buildCommand func(index int, directory string) []string, firstPorts ...int) error {
	for index := range memberCount {
		name := fmt.Sprint(s.name, index)
		directory := filepath.Join(s.directory, name)
		if err := os.Mkdir(directory, 0o755); err != nil {
			return err
		}
		command := slices.Concat(s.commandPrefix, buildCommand(index, directory))
		s.processes = append(s.processes, devcluster.NewProcess(devcluster.Spec{Name: name}, command, directory+".log"))
	}
	return checkPortsFree(firstPorts...)
}

// startMembers runs the system's processes and then connect, which fails early if one exits.
func (s *system) startMembers(ctx context.Context, connect func(context.Context) error) error {
	if err := devcluster.StartAll(s.processes...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return devcluster.WatchExits(ctx, s.processes, connect)
}

func listAddresses(firstPort int) (addresses []string) {
	for index := range memberCount {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", firstPort+index))
	}
	return addresses
}

// resolvePrefix returns --prefix if it is set. Otherwise it installs the package from conda-forge into
// the temporary directory of this run; micromamba caches the download.
func (o *options) resolvePrefix(ctx context.Context, packageSpec string) (string, error) {
	if o.installationPrefix != "" {
		return filepath.Abs(o.installationPrefix)
	}
	name, _, _ := strings.Cut(packageSpec, "=")
	prefix := filepath.Join(o.dataDirectory, name+"-install")
	reportProgress("installing %s with micromamba; --prefix selects an existing installation", packageSpec)
	return prefix, runCommand(exec.CommandContext(ctx, "micromamba", "create", "--yes", "--prefix", prefix, "--channel", "conda-forge", packageSpec))
}

func startSyncset(ctx context.Context, o *options, s *system) error {
	executable := o.syncsetExecutable
	if executable == "" {
		root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "syncset").Output()
		if err != nil {
			return fmt.Errorf("find the syncset module; outside benchmarks/peers, pass --syncset: %w", err)
		}
		executable = filepath.Join(o.dataDirectory, "syncset-binary")
		build := exec.CommandContext(ctx, "go", "build", "-o", executable, "./cmd/syncset")
		build.Dir, build.Env = strings.TrimSpace(string(root)), append(os.Environ(), "CGO_ENABLED=0")
		if err := runCommand(build); err != nil {
			return err
		}
	}
	return startSyncsetCluster(ctx, o, s, executable, o.port, o.syncsetNodeFlags)
}

func startSyncsetCluster(ctx context.Context, o *options, s *system, executable string, port int, nodeFlags []string) error {
	cluster, err := devcluster.Start(ctx, devcluster.Options{Executable: executable, DataDirectory: s.directory,
		NodeCount: memberCount, ControllerCount: memberCount, Port: port, NodeFlags: nodeFlags, CommandPrefix: s.commandPrefix})
	if err != nil {
		return err
	}
	s.processes = cluster.GetProcesses()
	return s.startMembers(ctx, func(ctx context.Context) error { return s.connectHTTP(ctx, o, cluster.GetClientOptions()) })
}

// checkPortsFree keeps the load from reaching a server that this command did not start.
func checkPortsFree(firstPorts ...int) error {
	for _, firstPort := range firstPorts {
		for _, address := range listAddresses(firstPort) {
			if err := devcluster.CheckAddressFree(address); err != nil {
				return fmt.Errorf("choose another --port: %w", err)
			}
		}
	}
	return nil
}
