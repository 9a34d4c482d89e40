package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// FormatVersion is the version of the StateDelta encoding.
const FormatVersion = 1

// ErrDeltaMismatch means that a delta does not follow the state. The receiver needs a snapshot.
var ErrDeltaMismatch = errors.New("state delta does not follow the current state")

// BuildSnapshot returns the whole state as a delta from the empty state.
func (s *State) BuildSnapshot() *protocol.StateDelta {
	delta := s.buildDeltaHeader(0)
	delta.Nodes = listRecords(s.Nodes)
	delta.Indices = listRecords(s.Indices)
	delta.Templates = listRecords(s.Templates)
	delta.Users, delta.UserTombstones = s.listSnapshotUsers(), listRecords(s.UserTombstones)
	delta.Repositories = listRecords(s.Repositories)
	delta.Settings = s.listSettings(slices.Sorted(maps.Keys(s.Settings)))
	delta.Shards = slices.Collect(s.IterateShards)
	delta.AdminOutcomes, delta.RemovedNodeIds, delta.Witnesses = s.adminOutcomes, s.removedNodeIDs, s.Witnesses
	delta.IdentifierGaps, delta.Leaderships = s.gaps, s.leaderships
	return delta
}

// ApplyDelta returns the state after delta, and the ids of the shards whose record was changed,
// created or deleted, in order. base may be nil. A snapshot (base_version 0) replaces any base and
// reports every shard of both states. The new state keeps delta's records.
func ApplyDelta(base *State, delta *protocol.StateDelta) (*State, []protocol.ShardID, error) {
	if delta.GetFormatVersion() != FormatVersion {
		return nil, nil, fmt.Errorf("state delta has format_version=%d, expected %d", delta.GetFormatVersion(), FormatVersion)
	}
	if delta.RequiredVersion > LatestVersion {
		return nil, nil, fmt.Errorf("state has required_version=%d, expected at most %d; run a newer release", delta.RequiredVersion, LatestVersion)
	}
	base = cmp.Or(base, &State{})
	e := newEditor(base)
	if delta.BaseVersion == 0 {
		e = newEditor(&State{})
		for shard := range base.IterateShards {
			e.changedShardIDs = append(e.changedShardIDs, shard.Id)
		}
	} else if delta.BaseVersion != base.Version || delta.ClusterId != base.ClusterID {
		return nil, nil, fmt.Errorf("%w: delta has cluster_id=%q base_version=%d, state has cluster_id=%q version=%d",
			ErrDeltaMismatch, delta.ClusterId, delta.BaseVersion, base.ClusterID, base.Version)
	}
	e.applyDelta(delta)
	return e.State, e.listChangedShardIDs(), nil
}

// BuildState returns the state that consists of records, for tests and tools. It ignores
// format_version and base_version, and raises the id counters past every id in records.
func BuildState(records *protocol.StateDelta) *State {
	e := newEditor(&State{})
	e.applyDelta(records)
	for _, node := range records.Nodes {
		e.lastIncarnation = max(e.lastIncarnation, node.Incarnation)
	}
	for _, shard := range records.Shards {
		e.lastShardID = max(e.lastShardID, shard.Id)
		for listed := range shard.IterateCopies {
			e.lastCopyID = max(e.lastCopyID, listed.Id)
		}
	}
	return e.State
}

func (e *editor) applyDelta(delta *protocol.StateDelta) {
	e.ClusterID, e.Version, e.CommandID = delta.ClusterId, delta.Version, delta.CommandId
	e.ClusterVersion, e.RequiredVersion = delta.ClusterVersion, delta.RequiredVersion
	e.RetentionClock, e.SnapshotDeletionCount = time.Duration(delta.RetentionClockNs), delta.SnapshotDeletionCount
	e.aliasChangeCount = delta.AliasChangeCount
	e.lastIncarnation, e.lastShardID, e.lastCopyID = delta.LastIncarnation, delta.LastShardId, delta.LastCopyId
	applyRecords(&e.nodes, delta.Nodes, (*protocol.Node).GetId, delta.DeletedNodeIds)
	applyRecords(&e.indices, delta.Indices, (*protocol.Index).GetName, delta.DeletedIndexNames)
	applyRecords(&e.templates, delta.Templates, (*protocol.Template).GetName, delta.DeletedTemplateNames)
	e.putUsers(delta.Users)
	e.users.deleteRecords(delta.DeletedUserNames...)
	applyRecords(&e.userTombstones, delta.UserTombstones, (*protocol.User).GetName, delta.DeletedUserTombstoneNames)
	applyRecords(&e.repositories, delta.Repositories, (*protocol.Repository).GetName, delta.DeletedRepositoryNames)
	for _, setting := range delta.Settings {
		e.settings.putRecord(setting.Name, setting.Value)
	}
	e.settings.deleteRecords(delta.DeletedSettingNames...)
	for _, shard := range delta.Shards {
		e.setShard(shard.Id, shard)
	}
	for _, id := range delta.DeletedShardIds {
		e.setShard(id, nil)
	}
	e.gaps = append(slices.Clip(e.gaps), delta.IdentifierGaps...)
	e.recordAdminOutcomes(delta.AdminOutcomes...)
	e.recordRemovedNodes(delta.RemovedNodeIds...)
	e.recordLeaderships(delta.Leaderships...)
	e.Witnesses = cmp.Or(delta.Witnesses, e.Witnesses)
	if delta.Stamps != nil {
		e.recordStamps(delta.Stamps)
	}
}

func applyRecords[K cmp.Ordered, V any](e *mapEditor[K, V], records []V, getKey func(V) K, deletedKeys []K) {
	for _, record := range records {
		e.putRecord(getKey(record), record)
	}
	e.deleteRecords(deletedKeys...)
}

func (s *State) buildDeltaHeader(baseVersion uint64) *protocol.StateDelta {
	return &protocol.StateDelta{
		FormatVersion: FormatVersion, ClusterId: s.ClusterID, BaseVersion: baseVersion, Version: s.Version, CommandId: s.CommandID,
		LastIncarnation: s.lastIncarnation, LastShardId: s.lastShardID, LastCopyId: s.lastCopyID,
		ClusterVersion: s.ClusterVersion, RequiredVersion: s.RequiredVersion, RetentionClockNs: int64(s.RetentionClock),
		SnapshotDeletionCount: s.SnapshotDeletionCount, AliasChangeCount: s.aliasChangeCount,
	}
}

func (s *State) listSettings(names []string) (settings []*protocol.Setting) {
	for _, name := range names {
		settings = append(settings, &protocol.Setting{Name: name, Value: s.Settings[name]})
	}
	return settings
}

func listRecords[K cmp.Ordered, V any](records map[K]V) []V {
	list := make([]V, 0, len(records))
	for _, key := range slices.Sorted(maps.Keys(records)) {
		list = append(list, records[key])
	}
	return list
}
