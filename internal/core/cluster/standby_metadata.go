package cluster

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// ListFollowingIndices returns, by the id of each cluster that this one follows, the first name of a standby of it.
func (s *State) ListFollowingIndices() map[string]string {
	names := map[string]string{}
	for name, index := range s.Indices {
		if id := index.StandbyMetadata.GetSourceClusterId(); id != "" && IsStandby(index) && !WasPromoted(index) && index.Deletion == nil {
			names[id] = min(name, cmp.Or(names[id], name))
		}
	}
	return names
}

// replicateMetadata applies the source's states in the order in which they were read, so a paused replicator cannot bring back
// older metadata. The versions of the source cannot order them, because its control plane may have been recovered.
func (e *editor) replicateMetadata(change *protocol.MetadataReplication) *protocol.ChangeResult {
	index := e.FindIndexByUUID(change.GetIndexUuid())
	if index == nil || index.Deletion != nil {
		return refuseNotFound("no index has uuid [%s]", change.GetIndexUuid())
	}
	hasExpectedMode := AcceptsPages(index)
	if change.IsTail {
		hasExpectedMode = IsTailPending(index)
	}
	isOvertaken := e.HasReplicatedMetadataAfter(change.ReadStateVersion)
	if !hasExpectedMode || !proto.Equal(index.Settings, change.ExpectedSettings) || isOvertaken && !isIndependentOfOtherIndices(index, change) || e.restoresDeletedUser(change) {
		return refuseConflict("the metadata of index [" + index.Name + "]")
	}
	if refusal := e.checkIndexUpdate(index, change.Settings); refusal != nil {
		return refusal
	}
	var refusal *protocol.ChangeResult
	if change.AliasChange != nil {
		refusal = e.changeAliases(change.AliasChange)
	} else {
		refusal = e.changeUsers(change.UserChanges)
	}
	if refusal != nil {
		return refusal
	}
	index = cloneWithStandbyMetadata(e.Indices[index.Name])
	stored, hasSameSettings := index.StandbyMetadata, proto.Equal(index.Settings, change.Settings)
	stored.SourceClusterId, stored.StateVersion, stored.ReadStateVersion = change.SourceClusterId, e.Version+1, change.ReadStateVersion
	stored.HasAllUsers, stored.HasLostSourceState = stored.HasAllUsers || change.HasAllUsers, stored.HasLostSourceState || change.HasLostSourceState
	if isOvertaken { // No later command may continue from this read.
		stored.ReadStateVersion = 0
	}
	if hasSameSettings { // The clock of a change of the retention would apply to the previous retention.
		stored.RetentionClockNs = max(stored.RetentionClockNs, min(change.RetentionClockNs, int64(e.RetentionClock)))
	}
	e.indices.putRecord(index.Name, index)
	if change.HasAllUsers && !isOvertaken {
		e.recordCopiedUsers(change)
	}
	if hasSameSettings {
		return nil
	}
	return e.updateIndex(&protocol.Index{Uuid: index.Uuid, Settings: change.Settings}, nil, false)
}

// isIndependentOfOtherIndices reports whether change affects only the settings of index, and is the latest read of those.
// It is false before VersionUserStamps.
func isIndependentOfOtherIndices(index *protocol.Index, change *protocol.MetadataReplication) bool {
	return index.StandbyMetadata.GetHasUserStamps() && index.StandbyMetadata.StateVersion <= change.ReadStateVersion &&
		change.AliasChange == nil && change.UserChanges == nil && !change.HasLostSourceState
}

// recordCopiedUsers updates every index of the source, because they share the users, and any of them may start a failback.
func (e *editor) recordCopiedUsers(change *protocol.MetadataReplication) {
	for _, name := range slices.Sorted(maps.Keys(e.Indices)) {
		if stored := e.Indices[name].StandbyMetadata; stored.GetHasAllUsers() && stored.SourceClusterId == change.SourceClusterId {
			index := proto.CloneOf(e.Indices[name])
			index.StandbyMetadata.SourceStateVersion, index.StandbyMetadata.SourceLeaderships = change.SourceStateVersion, change.SourceLeaderships
			if e.HasVersion(VersionUserStamps) {
				index.StandbyMetadata.HasUserStamps = stored.HasUserStamps || change.HasUserStamps
				index.StandbyMetadata.HasLostSourceState = stored.HasLostSourceState || change.HasLostSourceState
			}
			e.indices.putRecord(name, index)
		}
	}
}

// HasReplicatedMetadataAfter reports whether a MetadataReplication has committed after the state with stateVersion.
func (s *State) HasReplicatedMetadataAfter(stateVersion uint64) bool {
	for _, index := range s.Indices {
		if index.StandbyMetadata.GetStateVersion() > stateVersion {
			return true
		}
	}
	return false
}
