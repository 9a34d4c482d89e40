// Package node runs the data plane of one process: an event loop drives a dataplane.Plane and
// performs its I/O on the log, the engine and the network.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"syncset/internal/backup"
	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/scrub"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

const (
	// Shares of Options.MemoryBudget, in percent. The rest is for HTTP and the Go runtime.
	engineMemoryPercent  = 55
	pendingMemoryPercent = 6
)

// Node implements service.Backend.
type Node struct {
	options Options
	// local is the record that the process registers.
	local *protocol.Node
	// directory, engine, log, recovery and states are nil in a gateway.
	directory *dataDirectory
	endpoint  *transport.Endpoint
	mesh      atomic.Pointer[transport.Mesh]
	engine    *engine.Engine
	log       atomic.Pointer[wal.Log]
	recovery  *recovery.Service
	backup    *backup.Service
	scrubber  *scrub.Scrubber
	control   *client.Client
	loop      *eventLoop
	health    healthMonitor
	permits   *permitScheduler

	states *stateStore
	// initialCopies are those on the disk when the process started.
	initialCopies []*protocol.CopyReport
	// acceptedState may be ahead of published while it is being saved.
	acceptedState atomic.Pointer[cluster.State]

	published        atomic.Pointer[publishedState]
	replicationPeers atomic.Pointer[[]protocol.NodeID]
	fullDisks        atomic.Pointer[fullDiskList]
	// pendingQueries maps the id of each outgoing query to its pendingQuery.
	pendingQueries sync.Map
	reportQueries  singleflight.Group
	querySlots     *semaphore.Weighted
	failures       chan error

	// ctx ends the background goroutines, and background waits for them.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// publishedState is a state that the event loop has applied.
type publishedState struct {
	state *cluster.State
	// changed is closed when the next state is published.
	changed chan struct{}
}

// Start recovers the data directory and begins to register with the control plane. After an error
// the process must exit.
func Start(options Options) (*Node, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Rack = cmp.Or(options.Rack, options.Name)
	directory, err := openDataDirectory(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	n, err := newNode(options, directory.identity.NodeID)
	if err != nil {
		return nil, err
	}
	n.directory = directory
	n.endpoint, err = transport.Listen(transport.Options{ListenAddress: options.TransportListen, TLS: options.TLS, Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("--transport-listen: %w", err)
	}
	n.endpoint.SetClusterID(directory.identity.ClusterID)
	if err := directory.prepareStorage(); err != nil {
		return nil, err
	}
	if n.states, err = openStateStore(options.DataDirectory); err != nil {
		return nil, fmt.Errorf("open the saved cluster state: %w", err)
	}
	recovered, err := n.openStorage()
	if err != nil {
		return nil, err
	}
	n.startServices(recovered)
	n.background.Go(n.monitorDiskSpace)
	n.background.Go(n.sendDiskReports)
	n.background.Go(func() { n.scrubber.Run(n.ctx, n.engine) })
	n.background.Go(n.saveStatesPeriodically)
	n.background.Go(func() { n.backup.Run(n.ctx) })
	n.startLoop()
	return n, nil
}

func newNode(options Options, id protocol.NodeID) (n *Node, err error) {
	n = &Node{options: options, failures: make(chan error, 1), querySlots: semaphore.NewWeighted(maxConcurrentQueries)}
	n.local = &protocol.Node{Id: id, Name: options.Name, Rack: options.Rack, HttpUrl: options.HTTPURL}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.published.Store(&publishedState{changed: make(chan struct{})})
	n.health.checkCPUStarvation, n.health.getTransferTime = new(schedulerMonitor).checkStarvation, n.getTransferTime
	n.loop = newEventLoop(n)
	if n.loop.poller, err = newPollerProbe(); err == nil {
		n.permits, err = newPermitScheduler()
	}
	return n, err
}

func (n *Node) startLoop() {
	n.background.Go(n.loop.run)
	n.background.Go(func() { n.permits.runRounds(n.ctx) })
	n.background.Go(n.adaptParallelism)
}

func (n *Node) startServices(recovered []replication.RecoveredCopy) {
	loop := n.loop
	n.recovery = recovery.NewService(recovery.Options{
		Endpoint: n.endpoint, Engine: n.engine, BytesPerSecond: n.options.RecoveryRate,
		ResolveAddress: n.resolveAddress, Logger: n.options.Logger,
		WaitUntilObsolete: n.waitUntilSnapshotObsolete, GetAvailableSize: n.measureDiskSpace,
		IsUpgradeFinalized: func() bool { return n.GetState().IsUpgradeFinalized() },
		BeginInstall: func(target protocol.CopyID, term uint64) bool {
			return queryLoop(loop, func() bool { return loop.plane.Host.BeginInstall(target, term) })
		},
		EndInstall: func(target protocol.CopyID, applied protocol.Position) {
			loop.postFunction(func() { loop.plane.Host.EndInstall(target, applied) })
		},
	})
	n.backup = n.newBackupService()
	n.local.TransportAddress = cmp.Or(n.options.TransportAdvertise, n.endpoint.GetAddress())
	loop.plane = dataplane.NewPlane(n.GetNodeID(), n.options.getPlaneOptions(), loop, n.startMesh(), loop, recovered)
	n.startSession(n.directory.identity.ClusterID, n.stopForRecovery)
}

func (n *Node) startMesh() *transport.Mesh {
	loop := n.loop
	mesh := transport.NewMesh(n.endpoint, transport.MeshOptions{
		NodeID: n.GetNodeID(), ResolveAddress: n.resolveAddress, HasPriority: n.isReplicationPeer,
		OnFrame: n.receiveFrame, OnPeerDown: func(peer protocol.NodeID) {
			n.failQueries(peer)
			loop.load.reportDisruption()
			loop.postFunction(func() { loop.plane.HandlePeerDown(peer) })
		},
	})
	n.mesh.Store(mesh)
	return mesh
}

func (n *Node) startSession(clusterID string, stopServing func() (*cluster.State, []*protocol.CopyReport)) {
	loop := n.loop
	n.control = client.Start(client.Options{
		Endpoint: n.endpoint, Addresses: n.options.Controllers, ClusterID: clusterID, Logger: n.options.Logger, Node: n.local,
		GetHealth: n.getHealth, OnState: n.handleState, StopServing: stopServing, OnFailure: n.ReportFailure,
		OnMessage: func(message *protocol.ControllerMessage) {
			if ids := message.FullDiskNodeIds; ids != nil {
				n.fullDisks.Store(&fullDiskList{ids, time.Now()})
			}
			loop.postFunction(func() { loop.plane.HandleControllerMessage(message) })
		},
	})
}

// handleState returns once the state is published, so that an admin response implies it.
func (n *Node) handleState(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool) {
	if err := n.prepareForState(state, isFull); err != nil {
		n.ReportFailure(err)
		<-n.ctx.Done() // Returning would report the state as applied.
		return
	}
	if isFull || len(changed) > 0 {
		n.loop.load.reportDisruption()
	}
	queryLoop(n.loop, func() bool {
		close(n.published.Swap(&publishedState{state, make(chan struct{})}).changed)
		n.loop.plane.ApplyState(state, incarnation, changed, isFull)
		n.replicationPeers.Store(new(n.loop.plane.Host.ListPeerNodes()))
		return true
	})
	n.unpinInSyncCopies(state, changed)
}

// prepareForState makes durable what must be before the node acts on state.
func (n *Node) prepareForState(state *cluster.State, isFull bool) error {
	if n.isGateway() {
		return nil // Its handshakes name no cluster, so `syncset recover-cluster` does not wait for it. Its session does.
	}
	n.health.preparationStart.Store(getUptime(time.Now()))
	defer n.health.preparationStart.Store(0)
	if err := n.directory.bindToCluster(state.ClusterID); err != nil {
		return err
	}
	n.endpoint.SetClusterID(state.ClusterID)
	if state.IsUpgradeFinalized() {
		n.endpoint.RequireLatestWireVersion()
	}
	err := n.directory.raiseFormatVersion(state.RequiredVersion)
	if err == nil {
		err = n.acceptState(state, isFull)
	}
	if err == nil && state.IsUpgradeFinalized() {
		n.engine.EnablePartitions()
	}
	return err
}

// receiveFrame runs on the transport's goroutines.
func (n *Node) receiveFrame(from protocol.NodeID, encoded []byte) {
	mesh := n.mesh.Load()
	if mesh == nil {
		return
	}
	switch frame, isInput := dataplane.ReceiveFrame(mesh, from, encoded); {
	case !isInput:
	case frame.Kind == dataplane.FrameQuery:
		n.handleQuery(from, frame.Argument, frame.Payload)
	case frame.Kind == dataplane.FrameAnswer:
		n.handleAnswer(frame.Argument, frame.Payload)
	case frame.Kind == dataplane.FrameState && len(frame.Payload) > 1:
		n.loop.receiveSnapshot(frame)
	default:
		n.loop.postFrame(frame)
	}
}

// isReplicationPeer selects the dials that must not wait behind those for forwarding, since a delay
// of the failure timeout would remove a copy.
func (n *Node) isReplicationPeer(id protocol.NodeID) bool {
	peers := n.replicationPeers.Load()
	return peers != nil && slices.Contains(*peers, id)
}

func (n *Node) resolveAddress(id protocol.NodeID) string {
	if state := n.GetState(); state != nil {
		return state.Nodes[id].GetTransportAddress()
	}
	return ""
}

// ReportFailure makes Wait return err.
func (n *Node) ReportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

// Wait returns nil when ctx ends, or an error after which the process must exit without Close, such
// as a failed fsync.
func (n *Node) Wait(ctx context.Context) error {
	select {
	case err := <-n.failures:
		return err
	case <-ctx.Done():
		return nil
	}
}

// HandOff asks the control plane to move this node's roles elsewhere. It returns when that is done,
// when no leader is connected, or when ctx ends.
func (n *Node) HandOff(ctx context.Context) {
	n.health.isStopping.Store(true)
	for ctx.Err() == nil && n.GetLeaderName() != "" {
		published := n.published.Load()
		if published.state == nil || !published.state.IsNodeAlive(n.GetNodeID()) {
			return
		}
		select {
		case <-published.changed:
		case <-time.After(n.options.FailureTimeout / 4):
		}
	}
}

// Close stops the node. It releases no write: to its peers it is a crash.
func (n *Node) Close() error {
	n.cancel()
	n.control.Close()
	n.mesh.Load().Close()
	if n.isGateway() {
		defer n.background.Wait()
		return n.endpoint.Close()
	}
	n.recovery.Close()
	err := n.endpoint.Close()
	n.background.Wait()
	return errors.Join(err, n.engine.Close(), n.log.Load().Close(), n.directory.close())
}
