// Package service defines what a node offers to its client interfaces. The node package implements
// it; the HTTP API and the status page use it.
package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service/feedwatch"
)

// Refusals of a whole request. Nothing was applied.
var (
	ErrOverloaded = errors.New("node is overloaded")
	ErrNotReady   = errors.New("node is not registered with the control plane, or is stopping")
)

// ErrCatalogUnconfirmed means that the node's state may lack an index that holds acknowledged writes.
var ErrCatalogUnconfirmed = errors.New("neither a quorum of witness nodes nor the control plane confirmed this node's list of indices")

// PrimaryCheckTimeout bounds the wait of a primary for its members in Backend.CheckPrimaries.
const PrimaryCheckTimeout = 250 * time.Millisecond

// Backend is safe for concurrent use.
type Backend interface {
	// GetNodeID returns this node's id.
	GetNodeID() protocol.NodeID
	// GetLocalNode returns this process's id, name, rack and addresses. The state has no record of a gateway.
	GetLocalNode() *protocol.Node
	// GetState returns the latest known cluster state, or nil before the first registration.
	GetState() *cluster.State
	// GetStateChanged returns a channel that is closed by the next change of the state.
	GetStateChanged() <-chan struct{}
	// IsStateBlocked reports whether GetState stays behind, because the disk hangs while a newer state is being saved.
	IsStateBlocked() bool
	// HasOnlyUnconfirmedNodes reports whether this is a gateway that may dial none of the nodes in its state.
	HasOnlyUnconfirmedNodes() bool
	// GetLeaderName returns the control-plane leader's name, or "" if none is connected.
	GetLeaderName() string
	// IsClockSkewed reports whether this process's clock is more than cluster.MaxClockSkew from the leader's.
	IsClockSkewed() bool
	// IsDiskFull reports whether any node's free space was recently below its watermark, as far as this node knows.
	IsDiskFull(node protocol.NodeID) bool

	// AcquirePermit precedes the parsing of each client request. It blocks while the node is short of CPU
	// time, so that clients cannot delay its replies to peers.
	AcquirePermit()
	// AcquireConnectionPermit likewise precedes the work of each TLS handshake, and the first request of each
	// connection. Its permits are separate from those of other requests.
	AcquireConnectionPermit()
	// IsOverloaded reports whether requests have recently waited for permits, or for the limit on those in flight.
	IsOverloaded() bool
	// Execute admits or refuses all requests together, forwards them to their primaries, retries
	// them until timeout, and fills in their results. The caller may reuse the requests and
	// the bytes that they refer to once it returns.
	Execute(requests []protocol.Request, timeout time.Duration) error
	// ExecuteWithCatalogCheck is Execute, for any number of reads, with a concurrent check. If it returns
	// nil, GetState includes the creation of every index that accepted a write before the call.
	ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error
	// WatchShards returns what this process knows of consecutive shards from its reads with FeedRequestsNotice.
	WatchShards(first protocol.ShardID, shardCount int) *feedwatch.Watch
	// ExecuteAdmin relays request to the control-plane leader, with retries until ctx ends. When it
	// returns a response, GetState is at least at its state_version. After an error the outcome is
	// unknown.
	ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error)
	// WaitUntilStateIsSaved returns nil once a node has saved the current state, which then survives the loss of all controllers.
	WaitUntilStateIsSaved(ctx context.Context) error

	// GetNodeReport asks any node, including this one, for its current statistics.
	GetNodeReport(ctx context.Context, node protocol.NodeID) (*NodeReport, error)
	// GetAppliedStateVersion asks any node, including this one, for a state version that its copies have
	// applied. That is 0 while the node is unregistered or stopped by recover-cluster. It also starts a state exchange with that node.
	GetAppliedStateVersion(ctx context.Context, node protocol.NodeID) (uint64, error)
	// ProbeNode is GetAppliedStateVersion with the state of the node's disk.
	ProbeNode(ctx context.Context, node protocol.NodeID) (NodeProbe, error)
	// CheckPrimaries asks any node, even one that is listed as down, which of its primaries among shardIDs reach all their members.
	// The query also goes through each of relays.
	CheckPrimaries(ctx context.Context, node protocol.NodeID, relays []protocol.NodeID, shardIDs []protocol.ShardID) ([]cluster.PrimaryReport, error)
	// CallRepository asks any node, including this one, to access a repository. After an error the outcome is unknown.
	CallRepository(ctx context.Context, node protocol.NodeID, request *RepositoryRequest) (*RepositoryResponse, error)
	// GetChecksum waits for the checksum that a copy on any node computes for the
	// OperationChecksum at seqNo.
	GetChecksum(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (Checksum, error)
	// WaitForForceMerge waits until a copy on any node has executed the OperationForceMerge at seqNo.
	WaitForForceMerge(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) error
	// EraseLog waits until the log of any node has no entry that had been flushed before the call, and its engine
	// no file of a copy that had been dropped.
	EraseLog(ctx context.Context, node protocol.NodeID) error
	// DiscardQuarantine durably deletes, on any node, the quarantined entries of shardIDs and of deleted indices.
	// With keepsUnproven it keeps those that may have been acknowledged, and then fails. Release 0.5.0 ignores that.
	DiscardQuarantine(ctx context.Context, node protocol.NodeID, shardIDs []protocol.ShardID, keepsUnproven bool) error
}

// Checksum summarizes a copy's documents and tombstones, with their versions and positions.
type Checksum struct {
	Hash          uint64 `json:"hash"`
	DocumentCount uint64 `json:"document_count"`
}

// NodeProbe is the result of Backend.ProbeNode.
type NodeProbe struct {
	StateVersion uint64
	// IsDiskFull is nil if the node's release does not report it.
	IsDiskFull *bool
	// IsDiskHung is as in NodeReport.
	IsDiskHung bool
}

// NodeReport holds a node's statistics. Counters start at zero with the process.
type NodeReport struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes uint64  `json:"resident_bytes"`
	DiskFreeBytes uint64  `json:"disk_free_bytes"`
	IsDiskFull    bool    `json:"is_disk_full"`
	PeerCount     int     `json:"peer_count"`
	// IsDiskHung means that the disk has blocked the node's writes for several failure timeouts.
	IsDiskHung bool `json:"is_disk_hung,omitempty"`
	// IsUnregistered marks a node that has reached no leader since it started, and so serves no shard.
	IsUnregistered bool `json:"is_unregistered"`
	// IsStoppedForRecovery marks a node that recover-cluster has stopped. It serves no shard until it registers again.
	IsStoppedForRecovery bool `json:"is_stopped_for_recovery,omitempty"`
	// HasGateways is set while a gateway is connected to the node.
	HasGateways bool `json:"has_gateways"`
	// CertificateExpiryTime is in Unix seconds, and zero if it is unknown.
	CertificateExpiryTime int64 `json:"certificate_expiry_time,omitempty"`
	// WriteCount and ReadCount count the client operations that this node received.
	WriteCount uint64 `json:"write_count"`
	ReadCount  uint64 `json:"read_count"`
	// Outcomes counts the responses to them, and to those refused earlier.
	Outcomes Outcomes `json:"outcomes"`
	// RecentP99Seconds is the p99 latency of those operations over the last few seconds.
	RecentP99Seconds float64      `json:"recent_p99_seconds"`
	SnapshotsSent    uint64       `json:"snapshots_sent"`
	SnapshotBytes    uint64       `json:"snapshot_bytes"`
	Copies           []CopyReport `json:"copies"`
	Tables           TableReport  `json:"tables"`

	// MalformedIndexedValueCount counts the flushed values that secondary indexes treat as missing because of their type.
	MalformedIndexedValueCount uint64 `json:"malformed_indexed_value_count,omitempty"`

	Quarantine QuarantineReport `json:"quarantine,omitzero"`
}

// QuarantineReport describes the log entries that a node's copies have saved before they discarded them.
type QuarantineReport struct {
	// SizeBytes includes the routine suffixes.
	SizeBytes           uint64             `json:"size_bytes"`
	UnprovenSuffixCount uint64             `json:"unproven_suffix_count"`
	UnprovenWriteCount  uint64             `json:"unproven_write_count"`
	UnprovenShardIDs    []protocol.ShardID `json:"unproven_shard_ids,omitempty"`
	// LastError is set while copies wait because their entries cannot be saved.
	LastError string `json:"last_error,omitempty"`
}

// NewUnprovenWritesError refuses to erase the quarantined writes of shard.
func NewUnprovenWritesError(shard protocol.ShardID) error {
	return fmt.Errorf("its quarantine holds unproven writes of shard id %d; follow the runbook's section \"Unproven writes\", "+
		"which ends with `syncset discard-quarantine`, and repeat the request", shard)
}

// TableReport compares what a node's tables need with its limits.
type TableReport struct {
	Count        int `json:"count"`
	MaxOpenCount int `json:"max_open_count"`
	// NeededDescriptorLimit would let the node keep all tables open.
	NeededDescriptorLimit int   `json:"needed_descriptor_limit"`
	RoutingFilterBytes    int64 `json:"routing_filter_bytes"`
	MaxRoutingFilterBytes int64 `json:"max_routing_filter_bytes"`
	// NeededMemoryBudget would let the node keep all routing filters in memory.
	NeededMemoryBudget int64 `json:"needed_memory_budget"`
	LoadedFilterBytes  int64 `json:"loaded_filter_bytes"`
}

// GatewayReport holds the statistics that a gateway sends to the control-plane leader.
type GatewayReport struct {
	// TimeMilliseconds is when it was built, on the gateway's monotonic clock.
	TimeMilliseconds int64    `json:"time_ms"`
	Outcomes         Outcomes `json:"outcomes"`
	RecentP99Seconds float64  `json:"recent_p99_seconds"`
	// CertificateExpiryTime is in Unix seconds, and zero if it is unknown.
	CertificateExpiryTime int64 `json:"certificate_expiry_time,omitempty"`
}

// CopyReport describes one copy on a node.
type CopyReport struct {
	Shard         protocol.ShardID `json:"shard"`
	Copy          protocol.CopyID  `json:"copy"`
	IsPrimary     bool             `json:"is_primary"`
	IsDamaged     bool             `json:"is_damaged"`
	IsInstalling  bool             `json:"is_installing"`
	LastTerm      uint64           `json:"last_term,omitempty"`
	LastSeqNo     uint64           `json:"last_seq_no"`
	AppliedSeqNo  uint64           `json:"applied_seq_no"`
	DocumentCount uint64           `json:"document_count"`
	SizeBytes     uint64           `json:"size_bytes"`
	// IndexableBytes is the uncompressed size of the flushed documents if the shard has secondary indexes. UnindexedBytes of them await a build.
	IndexableBytes uint64 `json:"indexable_bytes,omitempty"`
	UnindexedBytes uint64 `json:"unindexed_bytes,omitempty"`
	// HasDiverged means that the copy has committed writes that its primary lacks.
	HasDiverged bool `json:"has_diverged,omitempty"`
	// PendingRemovalSeconds is how long a primary has been waiting for a removal, or zero.
	PendingRemovalSeconds float64 `json:"pending_removal_seconds"`
	// ResyncSeconds is how long a promoted primary took to bring all members up to its log, or zero.
	ResyncSeconds float64 `json:"resync_seconds,omitempty"`
	// SnapshotFailures lists the copies to which a primary cannot transfer a snapshot.
	SnapshotFailures []SnapshotFailure `json:"snapshot_failures,omitempty"`
	// StalledRecoveryNodes have a recovering copy whose lag behind this primary has not decreased for a minute.
	StalledRecoveryNodes []protocol.NodeID `json:"stalled_recovery_nodes,omitempty"`
}

// SnapshotFailure describes the consecutive failed transfers to one copy.
type SnapshotFailure struct {
	TargetCopy   protocol.CopyID `json:"target_copy"`
	TargetNode   protocol.NodeID `json:"target_node"`
	FailureCount int             `json:"failure_count"`
	LastError    string          `json:"last_error"`
}
