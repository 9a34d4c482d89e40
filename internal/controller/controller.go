// Package controller runs the control plane's state machines on Raft, and distributes the cluster
// state to nodes.
//
// A Controller is idle until Initialize, or a leader, gives it a cluster. Its member then takes part
// in Raft. While it is the Raft leader, a leadership runs the failover.Leader and the nodes' sessions.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// Controller is one process of the control plane.
type Controller struct {
	// ctx ends with Close, or with the first failure as its cause.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	options      Options
	self         *wire.Member
	directory    *directory
	endpoint     *transport.Endpoint
	management   *wire.Caller
	stateMachine *stateMachine
	collector    reportCollector
	startTime    time.Time
	goroutines   sync.WaitGroup

	mutex      sync.Mutex
	member     *member     // nil until the controller is initialized
	leadership *leadership // nil unless it serves nodes
	// leadershipChanged is closed and replaced by each change of leadership.
	leadershipChanged chan struct{}

	// queryTimes maps each open *nodeConnection to the time.Time of its last leader query.
	queryTimes sync.Map
	// meshSessionIDs maps each protocol.NodeID to the uint64 session id of its last process that has connected to this one.
	meshSessionIDs sync.Map
	// processFrameTimes maps each protocol.NodeID to the time.Time of its last NodeFrame.Process.
	processFrameTimes sync.Map
}

// Start opens the data directory and starts listening.
func Start(options Options) (*Controller, error) {
	if err := options.resolveDefaults(); err != nil {
		return nil, err
	}
	c := &Controller{options: options, leadershipChanged: make(chan struct{})}
	c.collector.reports = map[*nodeConnection]*protocol.RecoveryReport{}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.stateMachine = &stateMachine{state: &cluster.State{}, onFailure: c.cancel}
	var err error
	if c.directory, err = openDirectory(options.DataDirectory, options.Name, options.ConvertsData, newRaftLogger(options.Logger), c.cancel); err != nil {
		return nil, err
	}
	if c.endpoint, err = transport.Listen(transport.Options{ListenAddress: options.ListenAddress, TLS: options.TLS, Logger: options.Logger}); err != nil {
		return nil, errors.Join(err, c.directory.closeStores())
	}
	c.stateMachine.onFinalized = c.endpoint.RequireClusterVersion
	c.management = wire.NewCaller(c.endpoint, transport.ServiceControllerPeer)
	c.self = &wire.Member{Id: c.directory.identity.Id, Address: cmp.Or(options.AdvertiseAddress, c.endpoint.GetAddress())}
	if err := ValidateAddress(c.self.Address); err != nil {
		return nil, errors.Join(fmt.Errorf("--advertise: %w", err), c.Close())
	}
	if initialization := c.directory.identity.Initialization; initialization != nil {
		c.mutex.Lock()
		err := c.startRaft(initialization)
		c.mutex.Unlock()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.DataDirectory, err), c.Close())
		}
	}
	options.Logger.Info("controller started", "address", c.self.Address, "id", c.self.Id, "is_initialized", c.directory.identity.Initialization != nil)
	c.startTime = time.Now()
	c.endpoint.Handle(transport.ServiceControl, c.serveNode)
	c.endpoint.Handle(transport.ServiceControllerPeer, c.serveManagement)
	return c, nil
}

// GetAddress returns the advertised host:port.
func (c *Controller) GetAddress() string {
	return c.self.Address
}

// Wait returns nil when ctx ends, or earlier the failure that has stopped the controller.
func (c *Controller) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// TransferLeadership hands the leadership, if any, to another controller. It spares the cluster an
// election timeout before a planned stop.
func (c *Controller) TransferLeadership() {
	m := c.getMember()
	if m == nil || m.raft.State() != raft.Leader {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*c.options.ElectionTimeout)
	defer cancel()
	if err := waitForFuture(ctx, m.raft.LeadershipTransfer()); err != nil {
		c.options.Logger.Info("leadership was not transferred", "error", err)
	}
}

// Close stops the controller without notice to its peers, and unlocks the data directory.
func (c *Controller) Close() error {
	c.cancel(nil)
	err := c.endpoint.Close()
	if m := c.getMember(); m != nil {
		err = errors.Join(err, m.raft.Shutdown().Error())
	}
	c.goroutines.Wait()
	return errors.Join(err, c.directory.closeStores())
}

func (c *Controller) getMember() *member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.member
}

// startRaft requires c.mutex.
func (c *Controller) startRaft(initialization *wire.Initialization) error {
	c.endpoint.SetClusterID(initialization.ClusterId)
	m, err := startMember(c.ctx, c.options, c.directory, c.self, initialization, c.endpoint, c.stateMachine)
	if err != nil {
		return err
	}
	c.member = m
	c.endpoint.Handle(transport.ServiceRaft, m.servePeer)
	c.goroutines.Go(m.runRecovery)
	c.goroutines.Go(func() { m.replaceUnreadableSnapshots(c.directory.snapshots) })
	c.goroutines.Go(m.elections.runChecks)
	c.goroutines.Go(func() { m.syncs.runProbes(c.ctx, c.options.DataDirectory) })
	c.goroutines.Go(func() { c.followElections(m) })
	return nil
}

// followElections runs one leadership for each election that the member wins.
func (c *Controller) followElections(m *member) {
	stopLeadership := func() {}
	defer func() { stopLeadership() }()
	for {
		select {
		case <-c.ctx.Done():
			return
		case isLeader := <-m.raft.LeaderCh():
			// Two consecutive true values mean that a leadership ended in between.
			stopLeadership()
			if isLeader {
				ctx, cancel := context.WithCancel(c.ctx)
				var group sync.WaitGroup
				group.Go(func() { c.runLeadership(ctx, m) })
				stopLeadership = func() {
					cancel()
					group.Wait()
				}
			}
		}
	}
}

func (c *Controller) setLeadership(l *leadership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leadership = l
	close(c.leadershipChanged)
	c.leadershipChanged = make(chan struct{})
}

// getLeadership returns the leadership or nil, and a channel that the next change closes.
func (c *Controller) getLeadership() (*leadership, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leadership, c.leadershipChanged
}

// waitForFuture returns the future's error, or ctx's. Raft leaves some futures pending at shutdown.
func waitForFuture(ctx context.Context, future raft.Future) error {
	result := make(chan error, 1)
	go func() { result <- future.Error() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
