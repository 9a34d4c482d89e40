// Package devcluster runs a syncset cluster as child processes on this machine, and injects process
// faults into it. It never restarts a process by itself.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"syncset/internal/config"
	"syncset/internal/resources"
	"syncset/internal/tools/client"
	"syncset/internal/tools/diskfault"
)

const pollInterval = 20 * time.Millisecond

// Cluster is a set of local processes. Its methods are safe for concurrent use.
type Cluster struct {
	options       Options
	directoryLock *flock.Flock

	mutex     sync.Mutex
	layout    layout
	processes []*Process // Controllers come first.
	clients   map[string]*client.Client
}

// Start creates the cluster in options.DataDirectory or reopens it, waits until every node serves
// requests, and writes cluster.json. ctx bounds only the start. After an error nothing is running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(options.DataDirectory, "logs"), 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, clients: make(map[string]*client.Client),
		directoryLock: flock.New(filepath.Join(options.DataDirectory, "cluster.lock"))}
	if isLocked, err := c.directoryLock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("data directory %s is in use by another local cluster", options.DataDirectory)
	}
	ctx, cancel := context.WithTimeout(ctx, options.StartTimeout)
	defer cancel()
	if err := c.startProcesses(ctx); err != nil {
		return nil, errors.Join(err, c.Kill())
	}
	return c, nil
}

func (c *Cluster) startProcesses(ctx context.Context) (err error) {
	if err := os.RemoveAll(c.getPath(ManifestFileName)); err != nil {
		return err
	}
	if c.layout, err = loadLayout(c.options.DataDirectory); err != nil {
		return err
	}
	for isNew := len(c.layout.Specs) == 0; isNew && len(c.layout.Specs) < c.options.ControllerCount; {
		if err := c.layout.addSpec(&c.options, RoleController); err != nil {
			return err
		}
	}
	c.options.NodeCount = max(c.options.NodeCount, c.layout.countSpecs(RoleNode))
	for c.layout.countSpecs(RoleNode) < c.options.NodeCount {
		if err := c.layout.addSpec(&c.options, RoleNode); err != nil {
			return err
		}
	}
	for _, spec := range c.layout.Specs {
		if _, err := c.addProcess(spec); err != nil {
			return err
		}
	}
	if err := errors.Join(c.addGateways(), c.saveLayout()); err != nil {
		return err
	}
	if err := StartAll(c.GetControllers()...); err != nil {
		return err
	}
	if !c.layout.IsInitialized || c.options.isSecure {
		if err := c.watchExits(ctx, c.initializeControllers); err != nil {
			return err
		}
	}
	if err := StartAll(slices.Concat(c.GetNodes(), c.GetGateways())...); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.DataDirectory, filepath.Join(elements...))
}

func (c *Cluster) saveLayout() error { return writeJSONFile(c.getPath(layoutFileName), c.layout) }

// addProcess builds the command of spec, and checks that its ports are free. The caller holds the
// mutex or is Start.
func (c *Cluster) addProcess(spec Spec) (*Process, error) {
	if port := c.options.getHTTPPort(&spec); port != 0 {
		spec.HTTPAddress = joinAddress(c.options.Host, port)
	}
	if c.options.Configure != nil {
		if err := c.options.Configure(&spec); err != nil {
			return nil, fmt.Errorf("configure %s: %w", spec.Name, err)
		}
	}
	if err := CheckAddressFree(spec.ListenAddress); err != nil {
		return nil, fmt.Errorf("the internal port of %s, recorded in %s, is not available: %w", spec.Name, c.getPath(layoutFileName), err)
	}
	process := &Process{Spec: spec, DataDirectory: c.getPath(spec.Name), LogPath: c.getPath("logs", spec.Name+".log"),
		environment: c.options.buildEnvironment(&spec), logger: c.options.Logger, isOversubscribed: c.options.IsOversubscribed}
	if spec.HTTPAddress != "" {
		if err := CheckAddressFree(spec.HTTPAddress); err != nil {
			return nil, fmt.Errorf("the HTTP port of %s is not available; choose another --port: %w", spec.Name, err)
		}
		process.URL = "http://" + spec.HTTPAddress
		if c.options.isSecure {
			process.URL = "https://" + spec.HTTPAddress
		}
	}
	var arguments []string
	if spec.Role == RoleGateway {
		process.DataDirectory, arguments = "", c.buildGatewayArguments(&spec)
	} else {
		arguments = c.buildMemberArguments(process)
	}
	command := []string{c.options.Executable, string(spec.Role), "--name", spec.Name}
	if spec.Role == RoleNode && spec.Index < len(c.options.NodeCPULists) {
		command = slices.Insert(command, 0, "taskset", "--cpu-list", c.options.NodeCPULists[spec.Index])
	}
	process.Command = slices.Concat(c.options.CommandPrefix, command, arguments, spec.Flags)
	if spec.diskFaultSocket != "" {
		process.Command = slices.Insert(process.Command, 0, c.options.DiskFaultExecutable, diskfault.WrapperCommand, spec.diskFaultSocket)
	}
	c.processes = append(c.processes, process)
	return process, nil
}

func (c *Cluster) buildMemberArguments(process *Process) []string {
	arguments := []string{"--data-dir", process.DataDirectory}
	listenFlag, advertiseFlag, roleFlags := "--listen", "--advertise", c.options.ControllerFlags
	if process.Role == RoleNode {
		arguments = append(arguments, "--rack", process.Rack, "--controllers", c.joinControllerAddresses(), "--http-listen", process.HTTPAddress)
		// By default, each node would size its budget for the whole disk. The flag would override the environment and --config.
		if !config.HasExternalValue(slices.Concat(c.options.NodeFlags, process.Flags), "memory-budget") {
			arguments = append(arguments, "--memory-budget", config.ByteSize(resources.GetDefaultMemoryBudget(0)).String())
		}
		listenFlag, advertiseFlag, roleFlags = "--transport-listen", "--transport-advertise", c.options.NodeFlags
	}
	arguments = append(arguments, listenFlag, process.ListenAddress)
	if process.AdvertiseAddress != "" {
		arguments = append(arguments, advertiseFlag, process.AdvertiseAddress)
	}
	return append(arguments, roleFlags...)
}

func (c *Cluster) joinControllerAddresses() string {
	var addresses []string
	for _, process := range c.processes {
		if process.Role == RoleController {
			addresses = append(addresses, process.getAdvertisedAddress())
		}
	}
	return strings.Join(addresses, ",")
}

// initializeControllers creates the cluster. In an existing one, which may have been created without
// EnableSecurity, it sets the admin's password instead.
func (c *Cluster) initializeControllers(ctx context.Context) error {
	for _, controller := range c.GetControllers() {
		if err := WaitForListener(ctx, controller.ListenAddress); err != nil {
			return err
		}
	}
	subcommand := "init"
	if c.layout.IsInitialized {
		subcommand = "users reset-admin"
	}
	arguments := slices.Concat(strings.Fields(subcommand), []string{"--controllers", c.joinControllerAddresses()}, c.options.InitFlags)
	if output, err := exec.CommandContext(ctx, c.options.Executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("syncset %s: %w: %s", subcommand, err, output)
	}
	c.layout.IsInitialized = true
	return c.saveLayout()
}

func (c *Cluster) watchExits(ctx context.Context, operation func(context.Context) error) error {
	return WatchExits(ctx, c.GetProcesses(), operation)
}

// WatchExits runs operation. If one of the processes exits unexpectedly, it cancels operation and
// returns that process's exit error.
func WatchExits(ctx context.Context, processes []*Process, operation func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error)
	go func() { result <- operation(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(pollInterval):
		}
		for _, process := range processes {
			if err := process.TakeExitError(); err != nil {
				cancel()
				return errors.Join(err, <-result)
			}
		}
	}
}

// WaitUntilReady waits until every active node serves requests and sees all the others, and then
// writes cluster.json with the current process ids.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	if err := c.waitForEachNode(ctx, func(client.Health) bool { return true }); err != nil {
		return err
	}
	var manifest Manifest
	for _, p := range slices.Concat(c.GetNodes(), c.GetControllers(), c.GetGateways()) {
		manifest.Processes = append(manifest.Processes, ManifestEntry{Name: p.Name, Role: p.Role, Rack: p.Rack,
			PID: p.GetPID(), URL: p.URL, DataDirectory: p.DataDirectory, Command: p.Command})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return writeJSONFile(c.getPath(ManifestFileName), manifest)
}

// WaitForGreen waits until every active node reports green and exactly the active nodes as live.
func (c *Cluster) WaitForGreen(ctx context.Context) error {
	nodeCount := len(c.GetActiveNodes())
	return c.waitForEachNode(ctx, func(health client.Health) bool {
		return health.Status == "green" && health.NodeCount == nodeCount
	})
}

func (c *Cluster) waitForEachNode(ctx context.Context, isSatisfied func(client.Health) bool) error {
	return c.watchExits(ctx, func(ctx context.Context) error {
		nodes := c.GetActiveNodes()
		for _, node := range slices.Concat(nodes, c.listActiveGateways()) {
			nodeClient, err := c.GetClient(node)
			if err != nil {
				return err
			}
			err = nodeClient.WaitForHealth(ctx, func(health client.Health) bool {
				return health.NodeCount >= len(nodes) && isSatisfied(health)
			})
			if err != nil {
				return fmt.Errorf("%s (log in %s): %w", node.Name, node.LogPath, err)
			}
		}
		return nil
	})
}

// AddNode starts one more node and does not wait for it. An empty rack continues the rotation.
func (c *Cluster) AddNode(rack string) (*Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.layout.addSpec(&c.options, RoleNode); err != nil {
		return nil, err
	}
	lastIndex := len(c.layout.Specs) - 1
	if rack != "" {
		c.layout.Specs[lastIndex].Rack = rack
	}
	process, err := c.addProcess(c.layout.Specs[lastIndex])
	if err != nil {
		c.layout.Specs = c.layout.Specs[:lastIndex]
		return nil, err
	}
	if err := c.saveLayout(); err != nil {
		return nil, err
	}
	return process, process.Start()
}

// Stop stops the gateways, the nodes and then the controllers with SIGTERM, and releases the data directory.
func (c *Cluster) Stop() error {
	return errors.Join(StopAll(c.GetGateways()...), StopAll(c.GetNodes()...), StopAll(c.GetControllers()...), c.Kill())
}

// Kill kills all processes, deletes cluster.json and releases the data directory.
func (c *Cluster) Kill() error {
	KillAll(c.GetProcesses()...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, nodeClient := range c.clients {
		nodeClient.Close()
	}
	if !c.directoryLock.Locked() {
		return nil
	}
	return errors.Join(os.RemoveAll(c.getPath(ManifestFileName)), c.directoryLock.Unlock())
}
