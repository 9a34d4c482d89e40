// Package cluster holds the cluster state, the commands that change it and the deltas that
// distribute it.
package cluster

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// State is an immutable snapshot of the control plane's data. Each change produces a new State
// that shares the unchanged parts, so readers need no lock. The zero value is the state before
// the cluster is created.
type State struct {
	ClusterID string
	// Version increases with each change.
	Version uint64
	// CommandID is the id of the command that produced Version, or zero if it is unknown. It distinguishes
	// the states that share a version after the control plane has lost entries.
	CommandID uint64
	Nodes     map[protocol.NodeID]*protocol.Node
	Indices   map[string]*protocol.Index // by name
	Templates map[string]*protocol.Template
	Users     map[string]*protocol.User
	Settings  map[string]string
	// UserTombstones holds the revocations of the names that have no user.
	UserTombstones map[string]*protocol.User
	// Repositories holds the locations of snapshots, by name.
	Repositories map[string]*protocol.Repository
	// SnapshotDeletionCount rises with each deletion of snapshots and each change of a policy. A restore or a
	// policy's deletion that was prepared before such a change is refused.
	SnapshotDeletionCount uint64
	// Witnesses is nil before the first epoch.
	Witnesses *protocol.WitnessLayout
	// ClusterVersion is zero in version 1; see HasVersion. RequiredVersion, which every process
	// must support, is raised just before it.
	ClusterVersion, RequiredVersion uint32
	// RetentionClock is the time that leaders have measured while any index had a retention.
	RetentionClock time.Duration

	// shardChunks is keyed by shard id / shardChunkSize, so that a change copies one chunk and
	// this small map instead of an entry for every shard.
	shardChunks     map[uint64]*shardChunk
	lastIncarnation uint64
	lastShardID     protocol.ShardID
	lastCopyID      protocol.CopyID
	// aliasChangeCount is part of the catalog version.
	aliasChangeCount uint64
	// stamps has each node's highest committed stamp. A change to it keeps Version, and is in no delta.
	stamps map[protocol.NodeID]*protocol.DiskStamp
	// gaps has one entry for each recovery of the control plane, oldest first.
	gaps []*protocol.IdentifierGap
	// adminOutcomes, removedNodeIDs and leaderships hold the last maxHistoryLength entries, oldest first.
	adminOutcomes  []*protocol.AdminOutcome
	removedNodeIDs []protocol.NodeID
	leaderships    []*protocol.Leadership
}

const (
	shardChunkSize   = 128
	maxHistoryLength = 1024
)

type shardChunk [shardChunkSize]*protocol.Shard

// GetShard returns the shard's configuration, or nil if the shard does not exist.
func (s *State) GetShard(id protocol.ShardID) *protocol.Shard {
	if chunk := s.shardChunks[id/shardChunkSize]; chunk != nil {
		return chunk[id%shardChunkSize]
	}
	return nil
}

// GetLastShardID returns the highest shard id ever assigned. It rises with each new index.
func (s *State) GetLastShardID() protocol.ShardID {
	return s.lastShardID
}

// IterateShards yields every shard in id order.
func (s *State) IterateShards(yield func(*protocol.Shard) bool) {
	for _, key := range slices.Sorted(maps.Keys(s.shardChunks)) {
		for _, shard := range s.shardChunks[key] {
			if shard != nil && !yield(shard) {
				return
			}
		}
	}
}

// IsNodeAlive reports whether the node exists and the control plane considers it alive.
func (s *State) IsNodeAlive(id protocol.NodeID) bool {
	return s.Nodes[id].GetIsAlive()
}

// IsNodeRemoved reports whether an operator recently removed the node from the cluster.
func (s *State) IsNodeRemoved(id protocol.NodeID) bool {
	return slices.Contains(s.removedNodeIDs, id)
}

// FindPrimaryNode returns the node that can currently act as the shard's primary, or nil.
func (s *State) FindPrimaryNode(shard *protocol.Shard) *protocol.Node {
	node := s.Nodes[shard.GetPrimary().GetNodeId()]
	if node == nil || node.Incarnation != shard.PrimaryIncarnation {
		return nil
	}
	return node
}

// FindNodeByName returns the node that currently owns the name, or nil. Replaced nodes are ignored.
func (s *State) FindNodeByName(name string) *protocol.Node {
	for _, node := range s.Nodes {
		if node.Name == name && !node.IsReplaced {
			return node
		}
	}
	return nil
}

// FindIndexByUUID returns the index with this uuid, or nil.
func (s *State) FindIndexByUUID(uuid string) *protocol.Index {
	for _, index := range s.Indices {
		if index.Uuid == uuid {
			return index
		}
	}
	return nil
}

// FindIndexByShard returns the index that contains the shard, or nil. It scans all indices.
func (s *State) FindIndexByShard(id protocol.ShardID) *protocol.Index {
	for _, index := range s.Indices {
		if id >= index.FirstShardId && id-index.FirstShardId < uint64(index.Settings.GetShardCount()) {
			return index
		}
	}
	return nil
}
