package cluster

import (
	"cmp"
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

// mapEditor changes one of a State's maps. It copies the map before the first change, and records
// the changed keys.
type mapEditor[K cmp.Ordered, V any] struct {
	records     *map[K]V
	changedKeys map[K]bool
}

func (e *mapEditor[K, V]) markChanged(key K) {
	if e.changedKeys == nil {
		e.changedKeys = map[K]bool{}
		if *e.records = maps.Clone(*e.records); *e.records == nil {
			*e.records = map[K]V{}
		}
	}
	e.changedKeys[key] = true
}

func (e *mapEditor[K, V]) putRecord(key K, record V) {
	e.markChanged(key)
	(*e.records)[key] = record
}

func (e *mapEditor[K, V]) deleteRecords(keys ...K) {
	for _, key := range keys {
		e.markChanged(key)
		delete(*e.records, key)
	}
}

// listChanges returns the changed keys that exist and those that do not, each in order.
func (e *mapEditor[K, V]) listChanges() (putKeys, deletedKeys []K) {
	for _, key := range slices.Sorted(maps.Keys(e.changedKeys)) {
		if _, exists := (*e.records)[key]; exists {
			putKeys = append(putKeys, key)
		} else {
			deletedKeys = append(deletedKeys, key)
		}
	}
	return putKeys, deletedKeys
}

func (e *mapEditor[K, V]) listChangedRecords() (records []V, deletedKeys []K) {
	putKeys, deletedKeys := e.listChanges()
	for _, key := range putKeys {
		records = append(records, (*e.records)[key])
	}
	return records, deletedKeys
}

// editor builds the successor of a State. The embedded State always shows the changes so far.
type editor struct {
	*State
	// leadershipID is that of the command that Apply applies.
	leadershipID uint64

	nodes     mapEditor[protocol.NodeID, *protocol.Node]
	indices   mapEditor[string, *protocol.Index]
	templates mapEditor[string, *protocol.Template]
	users     mapEditor[string, *protocol.User]
	settings  mapEditor[string, string]
	chunks    mapEditor[uint64, *shardChunk]

	repositories   mapEditor[string, *protocol.Repository]
	userTombstones mapEditor[string, *protocol.User]

	changedShardIDs   []protocol.ShardID
	newAdminOutcomes  []*protocol.AdminOutcome
	newRemovedNodeIDs []protocol.NodeID
	newLeaderships    []*protocol.Leadership
	newWitnesses      *protocol.WitnessLayout
	hasNewStamps      bool
}

func newEditor(base *State) *editor {
	next := *base
	e := &editor{State: &next}
	e.nodes.records = &next.Nodes
	e.indices.records = &next.Indices
	e.templates.records = &next.Templates
	e.users.records, e.userTombstones.records = &next.Users, &next.UserTombstones
	e.settings.records = &next.Settings
	e.repositories.records = &next.Repositories
	e.chunks.records = &next.shardChunks
	return e
}

// setShard stores the shard under id. A nil shard deletes it.
func (e *editor) setShard(id protocol.ShardID, shard *protocol.Shard) {
	key := id / shardChunkSize
	chunk := e.shardChunks[key]
	if chunk == nil {
		chunk = &shardChunk{}
		e.chunks.putRecord(key, chunk)
	} else if !e.chunks.changedKeys[key] {
		chunk = new(*chunk)
		e.chunks.putRecord(key, chunk)
	}
	chunk[id%shardChunkSize] = shard
	if shard == nil && *chunk == (shardChunk{}) {
		e.chunks.deleteRecords(key)
	}
	e.changedShardIDs = append(e.changedShardIDs, id)
}

func (e *editor) recordAdminOutcomes(outcomes ...*protocol.AdminOutcome) {
	e.adminOutcomes = appendHistory(e.adminOutcomes, outcomes)
	e.newAdminOutcomes = append(e.newAdminOutcomes, outcomes...)
}

func (e *editor) recordRemovedNodes(ids ...protocol.NodeID) {
	e.removedNodeIDs = appendHistory(e.removedNodeIDs, ids)
	e.newRemovedNodeIDs = append(e.newRemovedNodeIDs, ids...)
}

func (e *editor) recordLeaderships(leaderships ...*protocol.Leadership) {
	e.leaderships = appendHistory(e.leaderships, leaderships)
	e.newLeaderships = append(e.newLeaderships, leaderships...)
}

// appendHistory returns the last maxHistoryLength elements of history and additions. It does not
// modify history.
func appendHistory[T any](history, additions []T) []T {
	history = append(slices.Clip(history), additions...)
	return history[max(0, len(history)-maxHistoryLength):]
}

func (e *editor) listChangedShardIDs() []protocol.ShardID {
	slices.Sort(e.changedShardIDs)
	e.changedShardIDs = slices.Compact(e.changedShardIDs)
	return e.changedShardIDs
}

// hasRecordChanges reports whether any record changed. Every admin request records an outcome,
// which covers templates, users and settings.
func (e *editor) hasRecordChanges() bool {
	return len(e.nodes.changedKeys)+len(e.indices.changedKeys)+len(e.changedShardIDs)+len(e.newAdminOutcomes) > 0 || e.newWitnesses != nil
}

// buildDelta returns the changes as a delta from baseVersion.
func (e *editor) buildDelta(baseVersion uint64) *protocol.StateDelta {
	delta := e.buildDeltaHeader(baseVersion)
	delta.Nodes, delta.DeletedNodeIds = e.nodes.listChangedRecords()
	delta.Indices, delta.DeletedIndexNames = e.indices.listChangedRecords()
	delta.Templates, delta.DeletedTemplateNames = e.templates.listChangedRecords()
	delta.Users, delta.DeletedUserNames = e.users.listChangedRecords()
	delta.UserTombstones, delta.DeletedUserTombstoneNames = e.userTombstones.listChangedRecords()
	delta.Repositories, delta.DeletedRepositoryNames = e.repositories.listChangedRecords()
	settingNames, deletedSettingNames := e.settings.listChanges()
	delta.Settings, delta.DeletedSettingNames = e.listSettings(settingNames), deletedSettingNames
	for _, id := range e.listChangedShardIDs() {
		if shard := e.GetShard(id); shard != nil {
			delta.Shards = append(delta.Shards, shard)
		} else {
			delta.DeletedShardIds = append(delta.DeletedShardIds, id)
		}
	}
	delta.AdminOutcomes, delta.RemovedNodeIds, delta.Witnesses = e.newAdminOutcomes, e.newRemovedNodeIDs, e.newWitnesses
	delta.Leaderships = e.newLeaderships
	return delta
}
