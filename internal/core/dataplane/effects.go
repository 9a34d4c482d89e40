package dataplane

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// Driver connects a Plane to its clients and the control plane. No method may block or call the Plane.
type Driver interface {
	// CompleteRequest returns a request of Inputs with its final Status. The Plane no longer refers to it.
	CompleteRequest(request *Request)
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
	// HasSession reports whether a control-plane leader is sending the node its states, or is about to.
	HasSession() bool
	// SendState sends a frame that consists of prefix and a snapshot of state. The receiving driver
	// decodes the snapshot into Frame.State. Both steps take too long for an iteration.
	SendState(to protocol.NodeID, prefix []byte, state *cluster.State)
	// InstallPeerState leads to ApplyState, unless a newer state has arrived by then.
	InstallPeerState(state *cluster.State)
	// ReportShardChange answers a Read with FeedRequestsNotice. A notice can be lost, repeated or late.
	ReportShardChange(shard protocol.ShardID)
	// ReportMalformedFrame reports a frame that was dropped.
	ReportMalformedFrame(from protocol.NodeID, err error)
}

// Network carries frames between nodes. They may be lost, repeated and reordered. No method may block.
type Network interface {
	// Send copies what it keeps of frame. It must be safe for concurrent use.
	Send(to protocol.NodeID, frame []byte)
	// Disconnect closes the connection to peer, which leads to HandlePeerDown.
	Disconnect(peer protocol.NodeID)
	// IsConnected reports whether Send would not have to dial peer.
	IsConnected(peer protocol.NodeID) bool
	// IsHandshakeQueued reports whether a dial to peer may be waiting for other handshakes.
	IsHandshakeQueued(peer protocol.NodeID) bool
	// GetQueuedSize returns the bytes for peer that are not sent yet.
	GetQueuedSize(peer protocol.NodeID) int
}

// Storage holds a node's copies. The tasks of RunTasks call it concurrently, for different copies, except for SyncLog,
// StartLookup, StartRead and the methods that create or drop a copy.
type Storage interface {
	replication.Storage
	// RunTasks calls runTask once for each index below taskCount, possibly concurrently, and returns after all calls.
	RunTasks(taskCount int, runTask func(index int))
	// RunCachedJob may fill in the results of a LookupJob or ReadJob at once, and reports whether it did. Otherwise the job is started.
	RunCachedJob(job replication.Job) (isDone bool)
}

// effects implements the Effects interface of every machine in a Plane.
type effects struct {
	*Plane
	Driver
	Network
	Storage
}

// Options holds a Plane's timeouts and limits. None of them affects safety.
type Options struct {
	Replication replication.Options
	Forwarding  forwarding.Options
	FlowControl flowcontrol.Options
	// TickInterval separates ticks while HasTimers is true, and IdleTickInterval otherwise.
	TickInterval, IdleTickInterval time.Duration
	// MaxClockStep bounds how far one Step advances the machines' clock while they wait for something,
	// so that a process that was paused or starved does not report its peers as failed.
	MaxClockStep time.Duration
	// A single request has at most MaxLiveOperationCount operations, and a batch at most the square of that.
	MaxLiveOperationCount int
	// StripeCount is the number of shares of the copies that can be flushed concurrently. Zero means 1.
	StripeCount int
	// OnAttempt, if not nil, sees each attempt before it is encoded. The simulator's checker uses it.
	OnAttempt func(*protocol.Attempt)
}

// NewDefaultOptions returns the production options.
func NewDefaultOptions() Options {
	return Options{
		Replication: replication.NewDefaultOptions(), Forwarding: forwarding.NewDefaultOptions(),
		TickInterval: 10 * time.Millisecond, IdleTickInterval: time.Second, MaxClockStep: 100 * time.Millisecond,
		FlowControl: flowcontrol.NewDefaultOptions(), MaxLiveOperationCount: 16,
	}
}
