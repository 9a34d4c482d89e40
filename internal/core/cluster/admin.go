package cluster

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// Limits on the cluster state, which every node holds in memory.
const (
	// MaxIndexShardCount is the largest number_of_shards of one index.
	MaxIndexShardCount = 20_000
	// MaxClusterShardCount is the largest number of shards over all indices.
	MaxClusterShardCount = 200_000
	// MaxReplicaCount is the largest number_of_replicas.
	MaxReplicaCount = 100
	// MaxNamedRecordCount is the largest number of indices, of templates, of users and of settings.
	MaxNamedRecordCount = 10_000
)

// applyAdminOnce returns the stored result if the request_id is among the recent ones.
func (e *editor) applyAdminOnce(request *protocol.AdminRequest) *protocol.ChangeResult {
	for _, outcome := range e.adminOutcomes {
		if outcome.RequestId == request.GetRequestId() && outcome.RequestId != 0 {
			return outcome.Result
		}
	}
	result := cmp.Or(e.applyAdmin(request), &protocol.ChangeResult{})
	e.recordAdminOutcomes(&protocol.AdminOutcome{RequestId: request.GetRequestId(), Result: result})
	return result
}

func (e *editor) applyAdmin(request *protocol.AdminRequest) *protocol.ChangeResult {
	switch operation := request.GetOperation().(type) {
	case *protocol.AdminRequest_CreateIndex:
		return e.createIndex(operation.CreateIndex)
	case *protocol.AdminRequest_DeleteIndex:
		return e.deleteIndex(operation.DeleteIndex, true)
	case *protocol.AdminRequest_DeleteIndexWithoutFencing:
		return e.deleteIndex(operation.DeleteIndexWithoutFencing, false)
	case *protocol.AdminRequest_UpdateIndex:
		return e.updateIndex(operation.UpdateIndex, request.ExpectedSettings)
	case *protocol.AdminRequest_PutTemplate:
		return putNamedRecord(&e.templates, "template", operation.PutTemplate.GetName(), operation.PutTemplate)
	case *protocol.AdminRequest_DeleteTemplate:
		return deleteNamedRecord(&e.templates, "template", operation.DeleteTemplate)
	case *protocol.AdminRequest_PutUser:
		return putNamedRecord(&e.users, "user", operation.PutUser.GetName(), operation.PutUser)
	case *protocol.AdminRequest_DeleteUser:
		return deleteNamedRecord(&e.users, "user", operation.DeleteUser)
	case *protocol.AdminRequest_PutClusterSettings:
		return e.putSettings(operation.PutClusterSettings.GetValues())
	case *protocol.AdminRequest_DrainNode:
		return e.drainNode(operation.DrainNode)
	case *protocol.AdminRequest_RemoveNode:
		return e.removeNode(operation.RemoveNode)
	case *protocol.AdminRequest_AcceptDataLoss:
		return e.acceptDataLoss(operation.AcceptDataLoss)
	default:
		return refuseInvalid("admin operation %T does not change the cluster state", operation)
	}
}

func putNamedRecord[V any](e *mapEditor[string, V], kind, name string, record V) *protocol.ChangeResult {
	if name == "" {
		return refuseInvalid("%s name is empty", kind)
	}
	if _, exists := (*e.records)[name]; !exists && len(*e.records) >= MaxNamedRecordCount {
		return refuseInvalid("cannot add %s [%s]: the limit is %d", kind, name, MaxNamedRecordCount)
	}
	e.putRecord(name, record)
	return nil
}

func deleteNamedRecord[V any](e *mapEditor[string, V], kind, name string) *protocol.ChangeResult {
	if _, exists := (*e.records)[name]; !exists {
		return refuseNotFound("%s [%s] does not exist", kind, name)
	}
	e.deleteRecords(name)
	return nil
}

func (e *editor) putSettings(values map[string]string) *protocol.ChangeResult {
	settingCount := len(e.Settings)
	for name, value := range values {
		if e.Settings[name] == "" && value != "" {
			settingCount++
		}
	}
	if settingCount > MaxNamedRecordCount {
		return refuseInvalid("the cluster would have %d settings: the limit is %d", settingCount, MaxNamedRecordCount)
	}
	for name, value := range values {
		if value == "" {
			e.settings.deleteRecords(name)
		} else {
			e.settings.putRecord(name, value)
		}
	}
	return nil
}

func checkIndexSettings(settings *protocol.IndexSettings) *protocol.ChangeResult {
	if settings.GetShardCount() < 1 || settings.ShardCount > MaxIndexShardCount {
		return refuseInvalid("number_of_shards=%d, expected 1 to %d", settings.GetShardCount(), MaxIndexShardCount)
	}
	if settings.ReplicaCount > MaxReplicaCount {
		return refuseInvalid("number_of_replicas=%d, expected 0 to %d", settings.ReplicaCount, MaxReplicaCount)
	}
	copyCount := settings.ReplicaCount + 1
	if lowest := min(2, copyCount); settings.MinInSyncCopies < lowest || settings.MinInSyncCopies > copyCount {
		return refuseInvalid("min_in_sync_copies=%d, expected %d to %d for number_of_replicas=%d",
			settings.MinInSyncCopies, lowest, copyCount, settings.ReplicaCount)
	}
	return nil
}

// createIndex creates the shards without copies. The leader places them in a later entry, so that
// the placement algorithm is no part of the replicated state machine.
func (e *editor) createIndex(request *protocol.Index) *protocol.ChangeResult {
	if e.Indices[request.GetName()] != nil || e.FindIndexByUUID(request.GetUuid()) != nil {
		return refuseExisting("index [%s] already exists", request.GetName())
	}
	if refusal := checkIndexSettings(request.GetSettings()); refusal != nil {
		return refusal
	}
	if request.Uuid == "" {
		return refuseInvalid("index [%s] has no uuid", request.Name)
	}
	settings := request.Settings
	shardCount := settings.ShardCount
	for _, index := range e.Indices {
		shardCount += index.Settings.GetShardCount()
	}
	if shardCount > MaxClusterShardCount {
		return refuseInvalid("the cluster would have %d shards: the limit is %d", shardCount, MaxClusterShardCount)
	}
	index := proto.CloneOf(request)
	index.FirstShardId = e.lastShardID + 1
	if refusal := putNamedRecord(&e.indices, "index", index.Name, index); refusal != nil {
		return refusal
	}
	for range settings.ShardCount {
		e.lastShardID++
		e.setShard(e.lastShardID, &protocol.Shard{
			Id: e.lastShardID, ConfigVersion: 1,
			MinInSyncCopies: settings.MinInSyncCopies, TargetCopyCount: settings.ReplicaCount + 1,
		})
	}
	return nil
}

func (e *editor) updateIndex(request *protocol.Index, expectedSettings *protocol.IndexSettings) *protocol.ChangeResult {
	index := e.FindIndexByUUID(request.GetUuid())
	if index == nil || index.Deletion != nil {
		return refuseNotFound("no index has uuid [%s]", request.GetUuid())
	}
	if expectedSettings != nil && !proto.Equal(index.Settings, expectedSettings) {
		return &protocol.ChangeResult{
			Error: protocol.AdminError_ADMIN_ERROR_CONFLICT, ErrorReason: "another request changed the settings of index [" + index.Name + "]",
		}
	}
	settings := request.Settings
	if refusal := checkIndexSettings(settings); refusal != nil {
		return refusal
	}
	if settings.ShardCount != index.Settings.ShardCount || settings.RoutingShardCount != index.Settings.RoutingShardCount {
		return refuseInvalid("number_of_shards and number_of_routing_shards of index [%s] cannot change", index.Name)
	}
	index = proto.CloneOf(index)
	index.Settings = settings
	e.indices.putRecord(index.Name, index)
	for number := range uint64(settings.ShardCount) {
		shard := e.GetShard(index.FirstShardId + number)
		minInSyncCopies := settings.MinInSyncCopies
		if shard.PrimaryCopyId != 0 {
			minInSyncCopies = min(minInSyncCopies, uint32(len(shard.InSync)))
		}
		if shard.MinInSyncCopies != minInSyncCopies || shard.TargetCopyCount != settings.ReplicaCount+1 {
			shard = e.editShard(shard)
			shard.MinInSyncCopies, shard.TargetCopyCount = minInSyncCopies, settings.ReplicaCount+1
			if e.IsPrimaryAvailable(shard) {
				removeFailedMembers(shard)
			}
		}
	}
	return nil
}
