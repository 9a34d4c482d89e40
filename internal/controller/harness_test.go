package controller

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/transport"
)

const testTimeout = 30 * time.Second

var requireNoError = testutil.RequireNoError

var waitUntil = testutil.WaitUntil

func newTimeoutContext(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func newEndpoint(t testing.TB) *transport.Endpoint {
	endpoint, err := transport.Listen(transport.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// testGroup runs controllers in the test's process. Each is reached through a proxy, which keeps its
// address across restarts.
type testGroup struct {
	t           *testing.T
	logger      *slog.Logger
	options     []Options
	proxies     []*proxy
	controllers []*Controller // nil while stopped
	lastNodeID  protocol.NodeID
}

func startUninitializedGroup(t *testing.T, count int) *testGroup {
	t.Parallel()
	output := &testOutput{writer: t.Output()}
	t.Cleanup(output.disableOutput)
	g := &testGroup{t: t, logger: slog.New(slog.NewTextHandler(output, nil))}
	for range count {
		g.addController()
	}
	return g
}

func startGroup(t *testing.T, count int) *testGroup {
	g := startUninitializedGroup(t, count)
	_, _, err := Initialize(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), cluster.LatestVersion)
	requireNoError(t, err)
	return g
}

// testOutput drops the records of goroutines that outlive the test.
type testOutput struct {
	mutex  sync.Mutex
	writer io.Writer
}

func (o *testOutput) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.writer.Write(data)
}

func (o *testOutput) disableOutput() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.writer = io.Discard
}

func (g *testGroup) addController() int {
	index := len(g.controllers)
	g.proxies = append(g.proxies, startProxy(g.t))
	g.options = append(g.options, Options{
		Name: fmt.Sprintf("c%d", index), DataDirectory: filepath.Join(g.t.TempDir(), "data"),
		ListenAddress: "127.0.0.1:0", AdvertiseAddress: g.proxies[index].getAddress(),
		Failover: failover.GetDefaultOptions(), SnapshotEntryCount: 16, Logger: g.logger,
	})
	g.controllers = append(g.controllers, nil)
	g.t.Cleanup(func() { g.stopControllers(index) })
	g.startControllers(index)
	return index
}

func (g *testGroup) listAddresses() (addresses []string) {
	for _, options := range g.options {
		addresses = append(addresses, options.AdvertiseAddress)
	}
	return addresses
}

func (g *testGroup) startControllers(indices ...int) {
	for _, index := range indices {
		started, err := Start(g.options[index])
		requireNoError(g.t, err)
		g.controllers[index] = started
		g.proxies[index].setTarget(started.endpoint.GetAddress())
	}
}

func (g *testGroup) stopControllers(indices ...int) {
	for _, index := range indices {
		if running := g.controllers[index]; running != nil {
			g.proxies[index].setTarget("")
			g.controllers[index] = nil
			requireNoError(g.t, running.Close())
		}
	}
}

func (g *testGroup) wipeDisk(index int) {
	requireNoError(g.t, os.RemoveAll(g.options[index].DataDirectory))
}

// saveDisk copies a stopped controller's data directory, and returns the function that restores it.
func (g *testGroup) saveDisk(index int) (restoreDisk func()) {
	image := g.t.TempDir()
	requireNoError(g.t, os.CopyFS(image, os.DirFS(g.options[index].DataDirectory)))
	return func() {
		g.wipeDisk(index)
		requireNoError(g.t, os.CopyFS(g.options[index].DataDirectory, os.DirFS(image)))
	}
}

// findLeader returns the index of the controller that serves nodes, or -1.
func (g *testGroup) findLeader() int {
	return slices.IndexFunc(g.controllers, func(c *Controller) bool {
		if c == nil {
			return false
		}
		l, _ := c.getLeadership()
		return l != nil
	})
}

func (g *testGroup) waitForLeader() (index int) {
	g.t.Helper()
	waitUntil(g.t, "a leader is elected", func() bool {
		index = g.findLeader()
		return index >= 0
	})
	return index
}

// requireNoLeader observes the group for several election timeouts.
func (g *testGroup) requireNoLeader() {
	g.t.Helper()
	for deadline := time.Now().Add(6 * DefaultElectionTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if index := g.findLeader(); index >= 0 {
			g.t.Fatalf("controller %d became the leader", index)
		}
	}
}

// waitForVoters waits until the voters are exactly the running controllers, and all are healthy.
func (g *testGroup) waitForVoters() {
	g.t.Helper()
	running := slices.DeleteFunc(slices.Clone(g.controllers), func(c *Controller) bool { return c == nil })
	waitUntil(g.t, "the running controllers are the voters", func() bool {
		return !slices.ContainsFunc(running, func(c *Controller) bool {
			status := c.buildStatus()
			return status.Problem != "" || len(status.Voters) != len(running) || !wire.ContainsMember(status.Voters, c.self.Id)
		})
	})
}

// testNode records what a client.Client reports.
type testNode struct {
	*client.Client
	t  testing.TB
	id protocol.NodeID

	mutex    sync.Mutex
	observed observation
}

type observation struct {
	state          *cluster.State
	incarnation    uint64
	fullStateCount int
	lastMessage    *protocol.ControllerMessage
	failure        error
	voterReport    *wire.RecoveryReport
}

func startNode(t testing.TB, options client.Options) *testNode {
	n := &testNode{t: t, id: options.Node.Id}
	record := func(update func(*observation)) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		update(&n.observed)
	}
	onState := options.OnState
	if options.Endpoint == nil {
		options.Endpoint = newEndpoint(t)
	}
	if options.GetHealth == nil {
		options.GetHealth = func() *protocol.NodeHealth { return nil }
	}
	options.OnState = func(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool) {
		record(func(o *observation) {
			if o.state != nil && !isFull && state.Version != o.state.Version+1 {
				t.Errorf("node %d got version %d after %d", n.id, state.Version, o.state.Version)
			}
			o.state, o.incarnation = state, incarnation
			if isFull {
				o.fullStateCount++
			}
		})
		if onState != nil {
			onState(state, incarnation, changed, isFull)
		}
	}
	options.OnMessage = func(message *protocol.ControllerMessage) { record(func(o *observation) { o.lastMessage = message }) }
	options.OnVoterReport = func(report *wire.RecoveryReport) { record(func(o *observation) { o.voterReport = report }) }
	options.OnFailure = func(err error) { record(func(o *observation) { o.failure = err }) }
	n.Client = client.Start(options)
	t.Cleanup(n.Close)
	return n
}

func (g *testGroup) buildNodeOptions() client.Options {
	g.lastNodeID++
	name := fmt.Sprintf("n%d", g.lastNodeID)
	return client.Options{
		Addresses: g.listAddresses(), Logger: g.logger.With("node", name),
		Node: &protocol.Node{Id: g.lastNodeID, Name: name, Rack: name, TransportAddress: name + ":1"},
	}
}

func (g *testGroup) startRegisteredNode() *testNode {
	n := startNode(g.t, g.buildNodeOptions())
	n.waitForRegistration()
	return n
}

func (n *testNode) getObservation() observation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.observed
}

func (n *testNode) waitForRegistration() {
	n.t.Helper()
	waitUntil(n.t, "the node is registered", func() bool { return n.getObservation().state != nil })
}

func (n *testNode) waitForFailure() string {
	n.t.Helper()
	waitUntil(n.t, "the node fails", func() bool { return n.getObservation().failure != nil })
	return n.getObservation().failure.Error()
}

func (n *testNode) executeAdmin(request *protocol.AdminRequest) *protocol.AdminResponse {
	n.t.Helper()
	response, err := n.ExecuteAdmin(newTimeoutContext(n.t, testTimeout), request)
	requireNoError(n.t, err)
	return response
}

func (n *testNode) requireAdminSuccess(request *protocol.AdminRequest) {
	n.t.Helper()
	if response := n.executeAdmin(request); response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
		n.t.Fatalf("request %v was refused: %s", request, response.ErrorReason)
	}
}

func buildSettingRequest(name, value string) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutClusterSettings{
		PutClusterSettings: &protocol.ClusterSettings{Values: map[string]string{name: value}},
	}}
}

func (n *testNode) putSetting(name, value string) {
	n.t.Helper()
	n.requireAdminSuccess(buildSettingRequest(name, value))
}

// requireSetting reads the setting linearizably.
func (n *testNode) requireSetting(name, expected string) {
	n.t.Helper()
	n.requireAdminSuccess(&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
	if value := n.getObservation().state.Settings[name]; value != expected {
		n.t.Fatalf("setting %s is %q, expected %q", name, value, expected)
	}
}

func (n *testNode) getStatus() *protocol.ControlPlaneStatus {
	n.t.Helper()
	return n.executeAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}}).Status
}
